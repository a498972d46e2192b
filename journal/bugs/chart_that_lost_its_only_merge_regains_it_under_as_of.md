# A chart that had lost its only merge regained it under `--as-of`

**Found by.** An independent test of undated FHIR exports.

**How it showed.** An export undid a merge, and the older one was loaded again with its own time. An erasure then took the stranger.

**The cause.** Only charts with a number or a merge were guarded with the time zero. That time was later than the corrected chart, which had none.

**The fix.** Every undated chart now has [an assumed time](label_taken_back_with_as_of_restores_an_undone_merge.md), which brings nothing back.

**The test.** [Its script](../../tests/known_bugs/fixed/chart_that_lost_its_only_merge_regains_it_under_as_of.py), which failed before the fix.
