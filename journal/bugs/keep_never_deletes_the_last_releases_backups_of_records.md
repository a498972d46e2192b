# `--keep` never deleted an earlier release's backups of records

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** Backups from the shell commands of 58204880 stayed for good, with erased patients' records, and the command exited with 0.

**The cause.** Pruning passed over every backup whose manifest it could not read.

**The fix.** Such a backup is read through to see that it is this node's, and is then deleted like any other. One that cannot be read or deleted is named, and the command fails.

**The test.** `test_keep_deletes_an_earlier_releases_records_and_names_what_it_cannot_read` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** Each such backup is read once, just before it is deleted.
