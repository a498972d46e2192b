# An emptied site took all its deposits into memory at once

**Found by.** [Our second attack on disks](second-attack-on-disks.md).

**How it showed.** A site that had lost `data/` needed 507 MB to take back an audit trail of 200 MB. A trail only grows, so a site would one day have lacked the memory to recover.

**The cause.** Each deposit names only the one before it, so they are fetched newest first. The trail needs the oldest first, and the site kept them all until it had that.

**The fix.** The site walks back through the deposits in parts of 16 MiB, and keeps only the oldest part and where each of the others begins. It then fetches those again in order, and writes each to its disk before the next (`api/src/retrieval.rs`). Nothing is answered from the trail until the last is in. After a crash in between, the trail is like an old backup, and the work begins again.

**What else was weighed.** Merging the newest first needs one pass, but who asked first depends on the order. A temporary file would need the trail's room on the disk twice.

**The cost, and what is left.** All but the oldest 16 MiB cross the link twice. On a disk with under 8 MiB free, the routine events still wait in memory. A trail of 229 MiB then took 309 MiB, against 117 MiB on a disk with room. Pausing the work would bound that, but nothing is answered from the trail until it is whole, so we have not tried it. [Its script](../tests/known_bugs/model/emptied_site_on_a_full_disk_keeps_its_trail_in_memory.py) is an expected failure.

**The test.** `test_an_emptied_site_takes_back_a_long_trail_in_less_memory_than_that_has`, which was seen to fail without the fix.
