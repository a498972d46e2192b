# A backup copied a rotten trail in silence

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** One block of a running site's trail rotted. Every later backup exited with 0, and a restore gave back nothing that followed that block.

**The cause.** The backup read its copy through, dropped the error, and never looked at the mirror.

**The fix.** The backup unites both copies into one sound database. It fails unless one copy is sound and has every line that is left of the other. See [the decision](../decisions/a-backup-proves-itself.md).

**The test.** `test_a_backup_takes_from_the_mirror_what_has_rotted_in_data` and `test_a_backup_of_a_rotten_only_copy_fails_and_deletes_nothing` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** A site with a mirror has its trail read twice for each backup.
