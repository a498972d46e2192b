# A later full export hid the deletion of a whole stay

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** Two full exports were named, and the later one had none of a stay's results. The stay was stored all the same.

**The cause.** Missing Observations counted only in stays of which the later export repeated some.

**It is open.** Counting them in every stay whose Patient the later export has passed this case. It went when we undid [the whole rule](later_full_export_hides_a_missing_deletion.md).

**The test.** `test_a_later_full_export_shows_that_a_whole_stay_is_gone` in `tests/test_fhir_series.py`, which is expected to fail.
