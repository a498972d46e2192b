# The restore took a trail's backup for one of the records

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester of the operator's tools gave the runbook's restore a backup of the trail as `BACKUP`. It deleted every record, restored none, and exited with 0.

**Cause.** It checked only that the archive had something under `data/`, which `data/office` is.

**Fix.** `BACKUP` must have the name that the runbook gives to a backup of this node's `data/`, which also keeps out another node's. An empty `BACKUP` asks for the trail alone.

**Test.** `test_a_restore_takes_no_backup_of_a_trail_for_one_of_the_records` in `tests/test_disks.py`.

**Cost.** A backup that was renamed must get its name back.
