# A later full export hid the deletion of a whole stay

**Found by** an independent test of series of FHIR exports.

**How it showed.** Two full exports were named, and the later one had none of a stay's results. The stay was stored all the same.

**The cause.** Missing Observations counted only in stays of which the later export repeated some.

**The fix.** They also count if that export has the stay's Patient, quotes its parameters, and repeats at least as many results as it lacks.

**What is left.** An export without the Patient may be of a Group that the patient has left, and one without parameters may be an increment. Neither shows a deletion.

**The test.** `test_a_later_full_export_shows_that_a_whole_stay_is_gone` in `tests/test_fhir_series.py`, which was seen to fail.
