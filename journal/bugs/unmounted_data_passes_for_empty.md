# A data disk that was not mounted passed for an empty one

**How it showed.** A site started before the disk of its `data/` was mounted, and signed a purge. The erasure was certified while that disk had the patient.

**Cause.** A bare mount point and an emptied disk look alike, and nothing outside that disk said that it should be there.

**Fix.** Sites and hubs note in `mounts.json`, beside their settings, each mount that holds `data/`, the mirror or one of their subfolders (`node/src/mounts.rs`).
Bind mounts and links to other disks count. A node does not start without one of them. An empty disk that is mounted there still catches up unaided.

**Test.** `test_a_site_does_not_start_without_a_disk_that_it_had` in `tests/test_disks.py`, and the chaos fault `unmount-disk`.

**Cost.** A node writes one file outside `data/`, and only if it has such a mount. Whoever moves `data/` off its own disk must delete that file, as the refusal says.
A node whose own folder is read-only cannot write the note. It logs a warning, and is protected only as before.
