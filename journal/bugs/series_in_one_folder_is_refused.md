# A series that was named by its parent folder was refused

**Found by** an independent test of series of FHIR exports.

**How it showed.** A folder had a full export and its increments, each in a folder of its own. The load said that the full export was missing.

**The cause.** All files below a folder were one export, with the latest `_since` among them.

**The fix.** If the requests differ in `_since`, and each folder has a dated manifest or log, then each is an export.

**The test.** `test_a_series_may_be_named_by_its_parent_folder` in `tests/test_fhir_series.py`, which was seen to fail.
