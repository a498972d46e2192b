# The backup of a node's keys held only a link

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester of the operator's tools made a site's folder a link to an encrypted disk, and followed the runbook. The backup of the keys succeeded, but held only the link.
Once that disk was lost, the hospital could never attest its erasures.

**Cause.** `tar` does not follow links unless it is told to. That had been fixed for `data/` alone.

**Fix.** The runbook lists the files in the node's folder, and packs what each leads to. A link that leads nowhere fails the backup. The runbook also says how to unpack the keys without replacing a linked folder.

**Test.** `test_the_backup_of_the_keys_follows_a_link` in `tests/test_disks.py` runs the runbook's own commands, with the folder as a link and with a key as one. Both failed before.

**What a second tester found.** A link that led nowhere stopped the backups of the trail and the data too, so the keys are now packed last (`test_a_link_that_leads_nowhere_fails_only_the_backup_of_the_keys`).
And a linked folder on a new disk stayed root's, so the runbook now gives it back with `chown`. That sentence has no test.

**Cost.** A key that was a link comes back as a file. Earlier backups of such nodes must be made again.
