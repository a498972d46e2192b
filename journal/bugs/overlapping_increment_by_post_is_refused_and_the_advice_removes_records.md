# An overlapping increment was refused, and the advice removed records

**Found by** an independent test of series of FHIR exports.

**How it showed.** An increment that was started by POST had no `_since` in its manifest, and repeated most results. It was refused as a full export with missing deletions. Loading it with `--fhir-replace`, as advised, removed the stays' first hours. This was new with [an earlier fix](later_full_export_hides_a_missing_deletion.md).

**The cause.** Only the share of repeated results told a full export from an increment.

**The fix.** We undid that fix, so its own bug is open again.

**The test.** `test_an_increment_without_a_quoted_since_may_repeat_most_results` in `tests/test_fhir_series.py`, which was seen to fail.
