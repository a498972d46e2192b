# A request from before the upgrade misses a number and is sure

**Found by** an independent test of upgrades.

**How it shows.** 6881317d stored a patient as `412345.0`. An erasure of `412345` is open during the upgrade, or its list waits for a second person. It completes afterwards with no unsure hospital, and the records stay.

**The cause.** Such a request has only pseudonyms, so nobody searches for its rewritings. The ledger counts only earlier links and excused hospitals as unsearched.

**The fix.** The ledger notes which hospitals may hold rewritten numbers. It names them all as unsure from the first link or erasure for which no site of this release may have had the id.
That is an erasure which is open when the second vocabulary begins or a recovery ends, a list that an earlier release opened, a request that an audit trail brings back, and [whatever a site of d5d8d780 links or erases](link_or_request_at_an_old_site_misses_a_number_and_is_sure.md).

**What else was weighed.** Naming those hospitals always would need no rule at all, but `tamsin erase` would then exit with 4 in every federation that began before d5d8d780. Naming them only in the erasures concerned would need a mark in each request and receipt.

**The cost.** Later erasures name those hospitals too, until their patients are explained. A hospital is still [not named before its own site has run this release](records_under_an_untried_spelling_outlive_erasure.md).

**The tests.** `test_an_erasure_that_was_open_during_the_upgrade_leaves_a_hospital_unsure` and `test_only_a_list_from_before_the_upgrade_leaves_a_hospital_unsure` in `tests/test_earlier_records.py`. Both were seen to fail.
