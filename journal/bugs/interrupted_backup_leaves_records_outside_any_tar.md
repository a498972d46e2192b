# An interrupted backup left records outside any tar file

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** Root ended a backup with Ctrl-C. All the records stayed in `NODE.unfinished/`, which the nightly job could not open, so that job failed from then on.

**The cause.** Nothing handled a signal, and what root made on the shelf was root's.

**The fix.** SIGINT and SIGTERM end the run after the file in hand, and it removes its folder. What root makes belongs to the owner of the folder above it, so the nightly job can clear what a kill has left. A folder that it still cannot open is moved aside and named, and the trail is backed up all the same.

We considered nameless files, which no kill could leave behind. But the finished tar file needs a name, and NFS cannot give one to a nameless file.

**The test.** `test_an_interrupted_backup_leaves_nothing_unfinished` and `test_what_a_killed_backup_of_roots_has_left_stops_no_nightly_job` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** Ctrl-C takes effect only when the present file is done.
