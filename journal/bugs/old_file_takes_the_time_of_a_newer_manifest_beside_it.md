# An old file took the time of a newer manifest beside it

**Found by** an independent test of series of FHIR exports.

**How it showed.** An old export lay in the folder of a new one. Loading it with `--fhir-replace` and its true `--as-of` removed the newer records. Release d5d8d780 refused it.

**The cause.** Any named file got the manifest beside it, whose time overrides `--as-of`.

**The fix.** We undid [the reading of manifests and logs that nobody named](named_files_still_hide_their_manifest.md). Each named file is an export again, as at d5d8d780.

**The test.** `test_old_files_do_not_take_the_time_of_a_newer_manifest` in `tests/test_fhir_series.py`, which was seen to fail.
