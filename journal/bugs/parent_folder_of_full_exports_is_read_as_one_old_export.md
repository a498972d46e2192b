# A parent folder of full exports was read as one old export

**Found by** an independent test of series of FHIR exports.

**How it showed.** Two full exports were loaded by their parent folder. The older one could then remove the newer records with `--fhir-replace`.

**The cause.** A folder was split into exports only if their requests differed in `_since`.

**The fix.** It is also split if one request was made at two times, which was already the rule for named files.

**The test.** `test_a_parent_folder_keeps_two_full_exports_apart` in `tests/test_fhir_series.py`, which was seen to fail.
