# A backup without any trail exited with 0

**Found by.** An outside test of the new checks of backups.

**How it showed.** The trail's file was deleted under a running site without a mirror. The nightly backup had no trail, and said nothing.

**The cause.** It took a missing file for a site that has no trail yet.

**The fix.** If the site's recovery log has a head, a backup without any trail fails and deletes nothing.

**The test.** `test_a_backup_fails_if_the_trails_file_is_gone` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** None.
