# A half-restored hub started with an empty ledger

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** A hub's restore was killed while it unpacked the ledger. The hub then started empty, and an erased patient was stored again.

**The cause.** The note that keeps a node from starting was made only after the ledger had been unpacked and verified. A site's keys were also put back ahead of its note.

**The fix.** The note is made before any backup is read, and is taken away if a check fails. A folder without keys gets it before the last key.

**The test.** `test_no_node_starts_from_the_moment_its_restore_begins` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** A restore that is interrupted during its checks leaves the note too. The node's refusal says to run the restore again, or to delete the note.
