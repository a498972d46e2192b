# An encoded subject was not compared, and an honest merge was refused

**How it showed.** A tester of the latest fixes found both. A subject that searched for a stranger's number was not [compared with the labels](fhir_stay_filed_under_stranger.md) if it was percent-encoded, or under a server's address.
And where subjects were record numbers, a series was refused once a merge had moved the number to the surviving chart.

**Cause.** Only `%7C` was decoded, and only in a relative search. A number that any other Patient had now counted as a stranger's.

**Fix.** A search is decoded whole, for merges too. In a subject it is read under any address, since its number names a system. A number that the labelled Patient once had may now be on a chart that is merged with it.

**Tests.** `a_subject_is_compared_with_the_labels_however_it_is_written` and `a_subjects_number_may_move_to_the_chart_that_its_own_is_merged_into` in `crates/fhir`. The fix costs nothing.
