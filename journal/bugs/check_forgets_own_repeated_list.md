# A check of links forgot a list that another hospital had sent first

**How it showed.** A tester of the latest fixes found it. An index at site-2 linked a chart of site-1 to a national number, and site-1's load sent the same list. A later load gave that number to a stranger and was not refused,
so erasing one erased both. This had not been released.

**Cause.** [The check counts only the asking hospital's lists](check_tells_who_is_where.md), and looked only at who had sent each list first.

**Fix.** It looks at every sender of a list. The ledger already keeps them, to show each its drafts.

**Test.** `fhir::a_check_of_links_counts_a_list_that_another_hospital_had_sent_first` in the federation tests. The fix costs nothing.
