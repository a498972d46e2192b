# A copy of a site's folder without its data brings back an erased patient's standby

**Found by.** An outside test of the new checks of backups.

**How it showed.** A site had removed its standby because one of its patients was erased. An older copy of its folder was started with an empty `data/` while the hub was away, and the standby answered again.

**The cause.** A site doubted its standby only if `data/` had another folder's stamp.

**The first fix failed.** Commit 9c5eab82 had a site also doubt its standby if `data/` had no recovery log. That silenced the standby of every site that has lost its disk, which promise 140 and two fault tests forbid, so we took it back.

**The fix.** The site keeps a stamp beside `standby.json`, renews it at each start and with each new standby, and deletes it with the standby. A lost disk leaves that stamp alone, and no copy can carry it over.
At first only a foreign stamp raised doubt. An outside test brought the standby back with a copy that had none, and with `cp -an`, which left the site's own in place. A folder without data now needs its own stamp.

**What is left.** [The same happens](../../tests/known_bugs/model/snapshot_brings_back_a_removed_standby.py) if the whole machine is booted from a snapshot while no hub can be reached. Nothing tells that from a reboot, after which the standby is needed most. It ends once a hub answers, and the runbook says to remove the standby first.

**The tests.** `test_the_standby_of_a_copied_folder_is_silent_until_a_hub_clears_it` in `tests/test_backup_faults.py` failed for a copy without data. The snapshot's script is an expected failure.
