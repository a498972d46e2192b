# The backup of a site's keys held its records

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester of the operator's tools mounted a site's mirror inside the site's folder. The backup of the keys, which is meant to be kept for good, then had every record, and no erasure reached it.

**Cause.** The runbook packed the whole folder except `data/`.

**Fix.** It packs only the files that lie directly in the folder, as all of a node's own settings and keys do.

**Test.** `test_the_backup_of_the_keys_has_nothing_of_a_mirror_in_the_nodes_folder` in `tests/test_disks.py`, which failed before.

**Cost.** An operator who keeps a certificate or a secret in a subfolder must save it separately. Earlier backups of such sites must be destroyed.
