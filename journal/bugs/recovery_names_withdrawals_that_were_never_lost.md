# A recovery named withdrawals that were never lost

**Found by.** An independent test of the fixes to restores.

**How it showed.** A site was restored, and the ledger was recovered whole. The site asked for a withdrawal that another hospital had overruled, and sending it made an erasure miss a chart. Our first fix of lost withdrawals had brought this in.

**The cause.** The site took every difference between its trail and a preview for a loss.

**The fix.** After a recovery, the site names only what the hubs find lacking. They heed no trail if the recovery has heard most hospitals with their disks whole.

**The test.** `test_an_old_trail_casts_no_doubt_on_what_a_whole_recovery_has_brought_back`.
