# The upgrade's backup started the old release again

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester of the operator's tools followed the upgrade from 9c4fe45 to the letter. Every node still ran the old release afterwards, and changed over at its next restart. When the hub did, all predictions stopped.

**Cause.** The backup's commands always ended by starting the node. So the nodes were running again before the new program was installed, and starting them did nothing.

**Fix.** The backup starts only a node that it found running, and says so if it leaves one stopped. The upgrade uses `systemctl restart`.

**Test.** `test_a_backup_starts_only_a_node_that_was_running` in `tests/test_disks.py`, which failed before. A shell function stands in for systemd.

**Cost.** None. A node that systemd was about to restart counts as running.
