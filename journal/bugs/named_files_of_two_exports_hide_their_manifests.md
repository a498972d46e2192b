# Named files of two exports hid their manifests

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** `full/*.ndjson tuesday/*.ndjson` loaded although an increment was missing.

**The cause.** [Our fix for named files](named_files_hide_their_manifest.md) knew only one folder.

**It is open.** We joined named files to the manifest beside them, and [had to undo that](named_files_still_hide_their_manifest.md).

**The test.** `test_named_files_bring_their_manifests_and_nothing_else` in `tests/test_fhir_series.py`, which is expected to fail.
