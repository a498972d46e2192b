# A detached disk escaped its purges

**How it showed.** A disk was detached from a running site, and an older `records/` lay beneath its mount point. The site wiped the patient there and reported the purge, while the disk still had them.

**The cause.** A running site asked only whether its folders of records could be listed.

**The fix.** The store notes the device and inode of each folder when it opens. An append, a wipe or a removal counts only if the paths still lead to those.

**The test.** `an_older_folder_beneath_the_mount_point_does_not_pass_for_the_disk` in `crates/unlearn`. It swaps folders, and mounts nothing.

**The cost.** A few `stat` calls for each write. If a disk comes back as another device, or its file system renumbers its inodes, loads and erasures wait until the site is restarted. Its status says so.
No purge reaches the older folder, so the runbook still says to leave nothing there.
