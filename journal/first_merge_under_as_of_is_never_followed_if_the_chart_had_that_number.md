# A first merge under `--as-of` was never followed if the chart had that number

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** A nightly job loaded undated exports under `--as-of`. A survivor named its duplicate by a number that it already had, and her erasure left that duplicate in a draft. Release d5d8d780 followed the merge.

**The cause.** An assumed time must not bring back a merge that has become a plain number. The ledger could not tell that from a number that had never been a merge.

**The fix.** The ledger now marks a number that came with an assumed time, until it is lost. Only such a number may become a merge under a later assumed time.

**What it costs.** A number that came in any other way, as through an earlier release, still becomes a merge only in a version with a time of its own. An old export may otherwise bring back a merge that was undone. The duplicate waits in a draft meanwhile.

**The test.** [Its script](../tests/known_bugs/fixed/first_merge_under_as_of_is_never_followed_if_the_chart_had_that_number.py), which failed without the fix.
