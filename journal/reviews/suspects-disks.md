# Suspects: a site's disks

| suspect | verdict |
|---|---|
| A correction that got 503 for a disk error can come back after a crash. | **Real, and fixed.** Its frame stayed in the file until the next purge. A later load of the old values found nothing to change and got 200, and a crash then made the refused frame the newest. A load now succeeds only once failed appends are durably undone. The test is `tests::restart::a_refused_correction_does_not_undo_a_later_load_after_a_crash` in `crates/unlearn`. |
| Restoring from a backup of the trail alone leaves a site that cannot start. | **Fixed with [the runbook](../bugs/restore_runbook_discards_trail.md),** which now gives all that it unpacks to the folder's owner. By reading, the old commands left a `data/` that belonged to root. `tests/test_disks.py` restores the trail alone, but runs as one user, so it does not show the ownership. |
| A frame over 4 GiB wraps its length. | **Real by reading.** The store now refuses an append that would pass 4 GiB. It was not reproduced, and has no test. |
| An I/O error in `recovery-log/notes` keeps a site from starting. | **True, and [fixed](../bugs/unreadable_notes_stop_a_site.md).** The file may have the only copy of a request, and the error [may pass](../bugs/passing_read_error_destroys_records.md). Each file now has a spare. |
| A site with no mirror loses references and drafts with its disk. | **True, and [fixed](../bugs/lone_disk_takes_the_trail.md):** the ledger keeps a copy that only the site can read. |
| With `threads = 1`, a storm in one shard keeps another from training. | **True for new records only, and [fixed](../bugs/storm_keeps_new_records_from_training.md).** Erasures take the thread oldest first, and now leave loads a share. |
