# A restore of every node revived a lifted limit on age

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** Every node was restored, and the hub's backup was the latest. No alarm was raised, a limit that had been lifted was in force again, and it erased an archive of stays for good.

**The cause.** Only a halt raised the alarm or suspended the limit, and only a site with a later head than the hub's could cause one.

**The fix.** A restored site that meets a restored ledger assumes a loss, unless sites that were not restored rule that out. See [the decision](../decisions/a-restored-site-assumes-a-loss.md).

**The test.** `test_a_restore_of_every_node_assumes_a_loss_though_the_hub_was_backed_up_last` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** After such a restore each site must write off all and set its limit again, even if nothing followed the backups.
