# Checkpoints on a detached disk escaped their purge

**How it showed.** A reader attacked [the fix for a detached disk](detached_disk_escapes_purges.md). With `data/checkpoints/` on a disk of its own, and that disk detached from a running site,
the site reported a purge while the disk kept checkpoints that had seen the patient. The same could happen with one disk, if it was detached in the midst of a purge and came back.

**The cause.** Removing a file that is not there succeeds. The site made sure only of its `records/`, and only before it began to delete checkpoints.

**The fix.** The folder of checkpoints has its device and inode noted too (`unlearn/src/checkpoint/folder.rs`). A deletion or a write counts only if the path still leads there afterwards.
A folder that somebody has deleted is still made again: a detached disk leaves a mount point or a link behind, and a deletion leaves nothing.

**The test.** `an_erasure_waits_for_a_disk_that_has_only_the_checkpoints` and `a_checkpoint_is_not_deleted_if_the_disk_is_detached_in_the_midst_of_a_purge` in `crates/unlearn`.
Both failed without the fix. They swap folders, and mount nothing. By hand, with real processes and a real mount, aabbf5c gave `purged_at` while the disk was detached, and the fixed program waited for it.

**A near relative.** With an older `data/` beneath the mount point, the note of which checkpoints an erasure retires was written there. After a crash, the certificate would not have named them.
The note now waits for the disk too. `what_an_erasure_retires_is_not_noted_beneath_the_mount_point` failed before that.

**The cost.** One or two `stat` calls for each checkpoint. If somebody puts a new folder in the place of `checkpoints/` while the site runs, erasures wait until it is restarted. Its status says so.
