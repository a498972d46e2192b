# Named files still hid their manifest

**Found by** an independent test of series of FHIR exports.

**How it showed.** An older export removed newer hours under `--fhir-replace`, if its files were named one by one and it had a further file, a second manifest or only a log.

**The cause.** A manifest was read only if it was the one file that had not been named.

**It is open.** We made named files one export with the manifests and logs beside them. But nothing says which files those are about. That refused [a series of files](series_of_files_beside_one_log_is_refused.md) and [files with a folder of deletions](named_files_with_a_deleted_folder_are_refused.md), and [let an old file remove newer records](old_file_takes_the_time_of_a_newer_manifest_beside_it.md), so we undid it.
Guessing from the types of resource in each file passed all our cases. We left that out, since each such guess so far has refused some honest job. The command says that it has not checked named files, and a named log still refuses an unfinished download.

**The test.** `test_named_files_have_the_time_of_their_log_or_of_several_manifests` in `tests/test_fhir_series.py`, which is expected to fail.
