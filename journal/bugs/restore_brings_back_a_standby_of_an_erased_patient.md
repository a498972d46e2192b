# A restore brought back the standby of an erased patient

**Found by.** An outside test of backups, at 0718e156. A later one found that an erasure which changed no model left a standby in place.

**How it showed.** A site removed its standby because one of its patients was erased. A restore put it back from the backup of the keys, and it answered.

**The cause.** The backup of the keys took every file in the node's folder. A standby answered before it was checked, and that check ran only when the model changed. By reading, an erasure also missed a standby whose file was unreadable just then.

**The fix.** No backup has the standby, no restore puts one back, and the command says so. In a folder that was copied by other means, the standby is silent until the ledger has cleared it. The check runs whenever the ledger has grown, on the standby as it was last read.

**The test.** `test_no_backup_has_a_standby_and_a_restore_says_so` and `test_the_standby_of_a_copied_folder_is_silent_until_a_hub_clears_it` in `tests/test_backup_faults.py`, which failed before the fix. The two that follow those show the other cases.

**The cost.** After a machine is lost, its standby must be installed again.
