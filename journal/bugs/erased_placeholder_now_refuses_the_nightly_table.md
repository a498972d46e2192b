# An erased placeholder refused the nightly table

**Found by** an independent test of loads.

**How it showed.** A table had over 250,000 rows under an id that was erased. The whole load was refused, although none of those rows would be stored. This was new with [an earlier fix](load_with_a_standbys_id_is_applied_in_part.md).

**The cause.** The command counted each id's rows by itself, and did not know who was erased.

**The fix.** Only the site counts. Before it refuses, it asks the ledger whether that patient is erased.

**What is left.** Rows of stays that were erased one by one still count, which has an expected failure. Leave them out of such a table.

**The test.** `test_an_erased_placeholder_keeps_nobody_else_out` in `tests/test_placeholder_ids.py`, which was seen to fail.
