# An unrelated later chart left a true duplicate in a draft

**Found by.** An independent test of the fixes to stays, merges and clients, at 10bef0c2.

**How it showed.** A true duplicate was doubted because its export also had an unrelated Patient who was dated after `--as-of`.

**The cause.** [A merge with an assumed time](later_stranger_in_the_same_request_joins_a_merge_with_an_assumed_time.md) went last only if no chart at all was later.

**The fix.** Only the charts that have the merge's number count.

**The test.** [Its script](../../tests/known_bugs/fixed/unrelated_later_chart_leaves_a_true_duplicate_in_a_draft.py), which failed without the fix.
