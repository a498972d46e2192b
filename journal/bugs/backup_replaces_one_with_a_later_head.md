# A backup replaced one that had heard later of the ledger

**Found by** an outside test of the operator's tools, by reading.

**How it showed.** A site's saved head or membership went back, and its trail did not. The next backup claimed to contain the last, and `--keep 1` deleted that one. We put the older files back by hand, and have not seen a fault do just that.

**The cause.** Backups were compared only by the files that grow. A site writes its head and its configuration over the earlier ones.

**The fix.** A backup's manifest notes its latest head and its configurations. Another contains it only with a later head, or with the same head and those configurations. Earlier manifests are compared as before.

**The test** is `test_a_backup_does_not_replace_one_that_has_heard_later_of_the_ledger`.
