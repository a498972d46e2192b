# The restore took another hospital's trail

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester who attacked [the restore's choice of trails](restore_unpacks_every_trail.md) named another site's backup in `TRAILS`. The restore exited with 0,
and that hospital's references and names were merged into this one's trail for good.

**Cause.** The runbook checked the name of `BACKUP`, but not those in `TRAILS`.

**Fix.** Each of `TRAILS` must have a name that the runbook gives to a backup of this node's trail or data.

**Test.** `test_a_restore_takes_no_trail_of_another_hospital` in `tests/test_disks.py` failed without the fix.

**Cost.** A backup that was renamed must get its name back. Only the name is checked, since a trail does not say whose it is.
