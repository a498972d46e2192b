# The shipped unit made a backup refuse linked data

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** A site's `data/` was a link to another disk, which the unit had in `ReadWritePaths`. From then on every backup and restore said that a disk was not mounted.

**The cause.** systemd binds such a folder onto itself, and only the node sees that mount. The node noted it as one that it needs.

**The fix.** The node compares where the folder lies in its file system with where it would lie without the mount, and notes only a mount that shows another folder. The next start corrects an earlier release's note.

**The test.** `test_a_backup_needs_a_real_bind_mount_and_not_a_sandboxs` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** None. An earlier release's note stays in force until the node has started once.
