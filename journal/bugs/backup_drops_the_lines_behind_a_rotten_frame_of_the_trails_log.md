# One rotten bit in the trail's log hid every later line

**Found by.** An outside test of the new checks of backups.

**How it showed.** A bit rotted in `audit-trail.sqlite-wal`. The backup exited with 0, and lacked the newest requests, although later frames of that file had them. A site's start passed over them in the same way.

**The cause.** SQLite takes the first frame with a wrong checksum for the end of its log, and what is left is a sound database. Our salvage reads past such a frame, but ran only for a database that SQLite called damaged.

**The fix.** We check the log's frames before SQLite opens it. A commit at or beyond the first bad frame makes the copy a damaged one, which is then salvaged.
A backup copies the files again before it believes that, since the site may have written a frame just after it was read. A start wants two such commits, since a power cut can tear the last one.

**The test.** `test_a_rotten_frame_in_the_log_of_the_trail_hides_no_request` in `tests/test_backup_faults.py`, which failed before the fix, and `a_rotten_bit_in_the_log_hides_no_later_commit_from_a_backup_or_a_start` in `crates/office`.

**The cost.** Each opening reads the log once more, which is about 1 MB. A start still takes rot in the very last commit for a torn write.
