# The restore runbook deleted the audit trail

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A site came up on a new disk and began an empty trail. The runbook took that for the newest, and deleted the one that it had just restored.

**Cause.** The runbook had to choose one trail, and no trail is sure to have all that another has. Each backup also replaced the last.

**Fix.** The runbook deletes no trail. It unpacks those of the backups into `data/office/restored-*/`, and the site merges them at its start (`office/src/replicas.rs`).
Backups have the time in their names.

**Test.** `test_a_restore_joins_the_old_trail_with_the_new` in `tests/test_disks.py` runs the runbook's own commands, with all backups and with the trail's alone.

**Cost.** Backups have new names, and old ones must be deleted by hand. A gap that was marked before the restore stays marked.
