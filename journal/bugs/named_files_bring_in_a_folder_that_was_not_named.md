# Named files brought in a folder that was not named

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** `export/*.ndjson` also loaded `export/trial/`.

**The cause.** [Our fix for named files](named_files_hide_their_manifest.md) read their whole folder.

**The fix.** Only those files are read.

**The test.** `test_named_files_bring_no_other_folder` in `tests/test_fhir_series.py`. It failed before the fix.
