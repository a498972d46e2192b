# The runbook still deleted everything where records lay on another disk

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** Where `data/` was a link, the backup had only that link, and the restore deleted every record and unpacked none.
Where `data/records/` was a mount point, the restore emptied it and stopped. Where that folder was a link, the backup had no records and did not say so.

**Cause.** `tar` does not follow a link, and `rm -rf` fails on a mount point only after emptying it. [The first fix](restore_runbook_deletes_and_restores_nothing.md) thought of `data/` as a mount point alone.

**Fix.** The backup packs what is inside `data/`, and refuses a linked folder there. Before it deletes anything, the restore refuses an empty backup, and a link or a mount inside `data/`.

**Test.** `test_a_restore_costs_no_records_that_lie_on_another_disk` in `tests/test_disks.py`, for all three.

**Cost.** A node with a link inside `data/` must be backed up and restored by hand, and one with a mount there restored by hand.
