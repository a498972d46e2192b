# A narrow increment made an old full export the newest

**Found by** an independent test of series of FHIR exports.

**How it showed.** An old full export was named with a later increment of laboratory results, under `--fhir-replace`. That removed newer pulses.

**The cause.** Any increment after an export of everything counted as making its stays whole, whatever Group, patients or filter it had.

**The fix.** It counts only if its selection is known to include that of the export which it continues.

**The test.** `test_a_narrow_increment_lets_no_old_export_remove_newer_results` in `tests/test_fhir_series.py`, which was seen to fail.
