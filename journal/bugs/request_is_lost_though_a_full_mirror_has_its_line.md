# Requests were lost although a full mirror had their line

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** With a full mirror, a list got 202, and the site's and the hub's disks were then lost. 208 of 400 requests were gone, and `tamsin recover` exited with 0.

**The cause.** The mirror's trail had room set aside, and its twin of the recovery log had none. The twin's failure was only logged, so the check of the trail trusted a log that lacked the receipts.

**The fix.** A twin on another disk has the same reserve as the log. A twin that fails all the same gets an empty file as a mark, before any client hears. If the site's own log is then lost, the trail beside that twin counts as having no log, and an officer decides on its lines.

**The test.** `test_no_request_is_lost_for_a_full_mirror` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** A mirror sets 13 MB more aside, and a keeper's 17 MB.
