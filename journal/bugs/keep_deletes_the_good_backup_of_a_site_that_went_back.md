# `--keep` deleted the good backup of a site whose disk had gone back

**Found by.** An outside test of the new checks of backups.

**How it showed.** A site was booted from a snapshot while its hub was away. `tamsin backup --keep 1` exited with 0, and deleted the only backup with the records from after the snapshot.

**The cause.** A backup took its site for whole if the recovery log had a current stamp, and a snapshot keeps that stamp.

**The fix.** Each backup with records notes the ledger's head as its site had saved it. It counts as perhaps lacking records if an earlier one has a later head. It also does so if it lacks some of an earlier one's logs, unless the site has since seen a later head and has been told that its disk is whole.
We first meant to ask only whether `data/` has its stamp. But a stopped site still has it, and after every reboot with the hubs away `--keep` would have failed.

**The test.** `test_no_backup_of_a_disk_that_went_back_replaces_one_from_after_its_snapshot` in `tests/test_backup_faults.py`, which failed before the fix, with a stopped site and a running one. `test_a_reboot_alone_keeps_no_old_backup` guards the other side.

**The cost.** A backup reads the manifest of each earlier one with records. Those of earlier releases have no head, so beside them a site that went back is noticed only once it has started.
