# An emptied site took all its deposits into memory at once

**Found by.** [Our second attack on disks](../reviews/second-attack-on-disks.md).

**How it showed.** A site that had lost `data/` needed 507 MB to take back an audit trail of 200 MB. A trail only grows, so a site would one day have lacked the memory to recover.

**The cause.** Each deposit names only the one before it, so they are fetched newest first. The trail needs the oldest first, and the site kept them all until it had that.

**The fix.** The site walks back through the deposits in parts of 16 MiB, and keeps only the oldest part and where each of the others begins. It then fetches those again in order, and writes each to its disk before the next (`api/src/retrieval.rs`). Nothing is answered from the trail until the last is in. After a crash in between, the trail is like an old backup, and the work begins again.

**What else was weighed.** Merging the newest first needs one pass, but who asked first depends on the order. A temporary file would need the trail's room on the disk twice.

**The cost, and what is left.** All but the oldest 16 MiB cross the link twice.

**On a disk with under 8 MiB free,** the routine events at first still waited in memory. A trail of 229 MiB then took 309 MiB. Pausing the work would have stopped erasures, since those wait for the requests in the trail. So once 16 MiB are waiting, the site leaves in the ledger every event on which no decision depends, such as look-ups and most links (`office/src/postponed.rs`). It fetches the deposits again when the disk has room, and shows no trail until then. [Its script](../../tests/known_bugs/fixed/emptied_site_on_a_full_disk_keeps_its_trail_in_memory.py) failed before that.

Meanwhile the ledger has the only copy of those events. If it loses them too, the trail says `events_dropped`. No test has that case.

**The test.** `test_an_emptied_site_takes_back_a_long_trail_in_less_memory_than_that_has`, which was seen to fail without the fix.
