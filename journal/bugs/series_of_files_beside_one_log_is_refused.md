# A series of files beside one log was refused

**Found by** an independent test of series of FHIR exports.

**How it showed.** A job kept each export as one file in one folder, with the last download's log or manifest. From the first increment on, every load was refused as partial. Release d5d8d780 loaded it.

**The cause.** All named files of a folder became one export, with the description of the last.

**The fix.** We undid [the reading of manifests and logs that nobody named](named_files_still_hide_their_manifest.md). Each named file is an export again, as at d5d8d780.

**The test.** `test_a_series_of_files_may_lie_beside_the_last_ones_description` in `tests/test_fhir_series.py`, which was seen to fail.
