# Named files still hid their manifest

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** An older export removed newer hours under `--fhir-replace`, if its files were named one by one and it had a further file, a second manifest or only a log.

**The cause.** Named files are not dated by a manifest, and a replacement without a time counts as the newest.

**The fix.** `--fhir-replace` refuses files that have an unread manifest or log in their folder or the one above, unless `--as-of` gives their time. The message says to name the folder.

**What failed.** We first made named files one export with the manifests and logs beside them. But nothing says which files those are about. That refused [a series of files](series_of_files_beside_one_log_is_refused.md) and [files with a folder of deletions](named_files_with_a_deleted_folder_are_refused.md), and [let an old file remove newer records](old_file_takes_the_time_of_a_newer_manifest_beside_it.md), so we undid it.
Guessing from the types of resource in each file passed all our cases. We left that out, since each such guess so far has refused some honest job.

**What was weighed.** Every replacement could need a time. But a hospital without manifests could only give the present one, which says no more than the flag does. An export that has been parted from its manifest therefore still replaces on the operator's word.

**The cost.** A replacement from the newest files needs their folder or their time too.

**It is open** for partial exports, which [load if their files are named](named_files_hide_their_manifest.md). The command says that it has not checked them, and a named log still refuses an unfinished download.

**The tests.** `test_named_files_beside_a_log_or_manifests_replace_nothing` and the two after it in `tests/test_fhir_series.py`.
