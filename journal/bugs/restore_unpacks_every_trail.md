# The restore filled the disk with copies of the trail

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** A tester of the operator's tools made the runbook's daily backup 60 times, and then restored. The trail had 8 MiB, and the restore needed 279 MiB.
It deleted `data/`, filled the disk, and left the site stopped.

**Cause.** The runbook unpacked every backup of the trail, since the newest may be from after a loss. Each is a whole copy, so the room grew with the square of the site's age.

**Fix.** A trail only grows, so a backup has something that later ones lack only if the trail was lost after it. The restore takes each backup that is larger than all later ones,
and the newest seven, because a small trail that was lost may be no larger than an empty one. `TRAILS` overrules that choice. It refuses before it stops the site if the disk lacks room for them.

**Test.** `test_a_restore_needs_no_room_for_every_daily_trail_and_checks_the_room_first` in `tests/test_disks.py`.

**Cost.** If a trail was lost more than seven backups ago, was not restored then, and has since outgrown its old size, the backup from before that loss must be named in `TRAILS`. No backup is deleted.
