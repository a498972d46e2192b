# A file that the log listed was missing unnoticed

**Found by** an independent test of series of FHIR exports.

**How it showed.** An export had a log and no manifest, and lost a file when it was copied. A stay was stored without two of its hours.

**The cause.** Once a log said that all files were downloaded, those that were there were not counted.

**The fix.** A log's files and counts are compared with what was found, by the code that does so for a manifest.

**The test.** `test_a_file_that_the_log_lists_must_be_there` in `tests/test_fhir_series.py`, which was seen to fail.
