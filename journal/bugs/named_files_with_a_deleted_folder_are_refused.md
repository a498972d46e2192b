# Named files with a folder of deletions were refused

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** A job named every file of an export, those in `deleted/` too. The load was refused for lacking them. Release d5d8d780 loaded it.

**The cause.** Only the files right beside a manifest were joined to it.

**The fix.** We undid [the reading of manifests and logs that nobody named](named_files_still_hide_their_manifest.md). Each named file is an export again, as at d5d8d780.

**The test.** `test_named_files_include_those_in_the_folder_of_deletions` in `tests/test_fhir_series.py`, which was seen to fail.
