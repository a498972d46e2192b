# A FHIR load with a standby's id was applied in part

**Found by** an independent test of loads.

**How it showed.** An export ended with one of the standby's patients. About 50,000 records were stored before it was refused.

**The cause.** Only tables were checked by the site first.

**The fix.** An export's stays go through [the same check](load_with_a_standbys_id_is_applied_in_part.md). Its charts are sent before that, since they decide which numbers the site takes.

**The test.** `test_a_standbys_patient_refuses_a_series_before_any_stay_is_stored` in `tests/test_fhir_series.py`, which was seen to fail.
