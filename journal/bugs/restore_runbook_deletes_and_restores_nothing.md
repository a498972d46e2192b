# The restore runbook deleted everything and restored nothing

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** Where `data/` was a mount point, the runbook deleted every record, unpacked none, started the site and ended with status 0. It also left `keys.tar` readable by every user.

**Cause.** `rm -rf` cannot remove a mount point, so `&&` skipped the `tar`, and nothing stopped at the error.

**Fix.** The commands stop at the first error, compare every backup with its checksum before they delete, and empty `data/` without removing it. Backups are made under `umask 077`, and get their names only once they are whole.

**Test.** `test_a_restore_fills_a_mount_point_and_a_bad_backup_deletes_nothing` in `tests/test_disks.py`. The test before it checks who can read the backups.

**Cost.** A restore reads each backup several times. A backup from before this change needs a checksum made for it.

**What failed.** Listing a backup with `tar -t` is no check: it passed one that was cut off after 700 bytes.
