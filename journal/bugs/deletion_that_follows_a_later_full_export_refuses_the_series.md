# A deletion that followed a later full export refused the series

**Found by** an independent test of series of FHIR exports.

**How it showed.** A full export lacked a reading, and the next increment had its deletion. The whole series was refused for lacking that deletion. This was new with [an earlier fix](later_full_export_hides_a_missing_deletion.md).

**The cause.** The missing Observations were counted as soon as the full export was read.

**The fix.** We undid that fix, so its own bug is open again.

**The test.** `test_a_deletion_may_follow_the_full_export_that_lacks_its_result` in `tests/test_fhir_series.py`, which was seen to fail.
