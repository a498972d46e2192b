# An erased stay remained under its admission

**Found by** an outside test of exports.

**How it showed.** The labels named a stay in intensive care and the admission that it was a part of. Ten hours were stored twice, and all ten remained after the stay's erasure was complete.

**The cause.** A result joined every labelled stay that it lay in, and nothing compared the stays.

**The fix.** A result joins one stay at most. Labels that name an Encounter and an overlapping part of it are refused. That alone would still let a later load label only the admission, so each stay also tells the site which Encounters overlap it. The site refuses a new stay if it holds one of those, and suppresses it if one was erased.

We first thought of giving each result to the part and leaving the rest to the admission. That would have trained on an admission with a hole where its intensive care was.

**The test** is `no_result_is_in_two_stays` in `crates/fhir/tests/hospitals/stays.rs`, and `test_the_results_of_a_stay_are_not_stored_under_its_admission_too` in `tests/test_fhir_series.py`.

**What it costs.** A load keeps the unlabelled Encounters of labelled patients in memory. Copies that an earlier release stored remain until one is erased. While a patient's records are missing, the site makes no such check, since the stay may be one that it lost.
