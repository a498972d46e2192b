# A restore of every node undid a removal

**Found by.** An independent test of restores, as a lead. We reproduced it on real processes.

**How it showed.** A hospital was removed. Every node was then restored from an earlier backup and rebooted, with its audit trail kept. The ledger did not halt, and the hospital was a member again.

**The cause.** The signed membership was only in the ledger and the recovery logs. The trail has proposals and approvals, but does not say which were carried out.

**The fix.** Once a hospital has been removed, each site also keeps the signed configuration in `data/office/`, which a restore keeps and the trail's backups include (`site/src/kept_removals.rs`).
At its start, a site takes over a copy that continues its own decisions and has a further removal. The hubs then see a lost head, halt, and reinstate the membership as in any recovery.
A line in the trail and a warning would have been simpler, but the removed hospital would have got the model until somebody read it.

**The cost.** Such a restore now takes `tamsin recover`, after which each restored site says `records_missing`, as it does if its machine was not rebooted.

**What is left.** Other decisions since the backup come back only together with a removal. If every trail goes back too, nothing is left to show the removal.

**The test.** `test_a_removal_outlasts_a_restore_of_every_node_if_one_trail_does`, which was seen to fail without the fix.
