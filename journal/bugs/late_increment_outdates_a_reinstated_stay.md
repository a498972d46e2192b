# A late increment outdated a reinstated stay

**Found by** an independent test of series of FHIR exports.

**How it showed.** A series with a reinstated Encounter was loaded, and was then refused as outdated once one more export was named.

**The cause.** The stay had the time of the first export that showed the reinstatement.

**The fix.** It has that of the last.

**The test.** `test_one_more_export_makes_no_reinstated_stay_older` in `tests/test_fhir_series.py`, which was seen to fail.
