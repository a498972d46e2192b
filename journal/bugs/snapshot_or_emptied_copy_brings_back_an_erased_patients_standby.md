# A copy of a site's folder without its data brought back an erased patient's standby

**Found by.** An outside test of the new checks of backups.

**How it showed.** A site had removed its standby because one of its patients was erased. An older copy of its folder was started with an empty `data/` while the hub was away, and the standby answered again.

**The cause.** A site doubted its standby only if `data/` had another folder's stamp.

**The fix.** It also doubts it if `data/` has no recovery log.

**What is left.** [The same happens](../../tests/known_bugs/model/snapshot_brings_back_a_removed_standby.py) if the whole machine is booted from a snapshot while no hub can be reached. Nothing tells that from a reboot, after which the standby is needed most. It ends once a hub answers, and the runbook says to remove the standby first.

**The test.** `test_the_standby_of_a_copied_folder_is_silent_until_a_hub_clears_it` in `tests/test_backup_faults.py`, whose case without data failed before the fix.

**The cost.** A site that has lost `data/` has no standby until it has reached a hub once.
