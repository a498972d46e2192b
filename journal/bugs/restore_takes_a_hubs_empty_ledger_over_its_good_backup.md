# A restore took a hub's empty ledger over its good backup

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** The timer backed up a hub that had come back empty. The restore took that backup, and an erased patient was stored again.

**The cause.** A hub's restore took the newest backup, whatever it had.

**The fix.** Among the backups that no later one contains, the restore takes the one that has every erasure of the others. If none has, it refuses and names them.

The longest ledger would be the wrong choice, since a recovered one is short and has everything. So would the highest epoch, since an emptied hub that the sites have halted has a higher one and nothing in it. Those two only break ties.

**The test.** `test_a_hub_gets_its_fullest_ledger_and_not_its_newest` and `test_a_recovered_ledger_wins_and_two_that_each_lack_an_erasure_are_both_named` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** If the folder has several histories, each is read once more.
