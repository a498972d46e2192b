# A first merge under `--as-of` is never followed if the chart had that number

**Closed:** this draft is now intended, by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** A nightly job loaded undated exports under `--as-of`. A survivor named its duplicate by a number that it already had, and her erasure left that duplicate in a draft. Release d5d8d780 followed the merge.

**The cause.** An assumed time must not bring back a merge that has become a plain number. The ledger could not tell that from a number that had never been a merge.

**What was tried.** We marked each number that came with an assumed time, until it was lost, and let only such a number become a merge. That passed the script, but [erased a stranger](old_export_under_as_of_makes_an_undone_merge_and_erases_a_stranger.md), and is undone. An undated export that is loaded late looks just like a first merge, and a draft is the lesser harm.

**The test.** [Its script](../../tests/known_bugs/fixed/first_merge_under_as_of_is_never_followed_if_the_chart_had_that_number.py) was an expected failure until the fix.
