# A snapshot from the middle of a run hid whom it was sent later

**How it showed.** A site's disk was copied while a run on another machine was at its first slice. The run went on to the second, and was lost with the site. The site was started from the snapshot.
The erasure of a patient of the second slice became `complete`, while that machine was still [away](frozen_ray_node_keeps_erased.md).

**Cause.** A run's note grows with each slice. The site believed the old note, and the ledger's list names no patients.

**Fix.** A site whose folder [may be a copy](records_lost_with_the_ledger_are_not_missed.md) empties its notes as it starts. An empty note stands for everyone, also at later starts.

**Test.** `test_a_snapshot_from_the_middle_of_a_run_does_not_say_whom_it_was_sent` in `tests/test_custody.py`. Without the fix, the same steps ended in `complete`.

**Cost.** If a run is away when a site's folder is restored, moved or first stamped, or its machine is rebooted, all of that hospital's erasures wait for its machine.

**What it assumes.** The site can tell the snapshot from its own folder. [The runbook](../../docs/guides/runbooks.md) says to delete `data/stamp` first, for a snapshot that keeps its inodes.
