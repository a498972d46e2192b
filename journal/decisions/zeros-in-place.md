# Records are erased where they lie

**Problem.** `complete` means that no file has the patient's records, and the wait includes making that durable. Stores that
copy on write keep old values, so the store is our own. It must also change layout without moving records.

| option | writes for a storm's 163 patients at a site | why not |
|---|---|---|
| a file for each slice, rewritten | up to 163 files, each synced | tied to the layout; needs free space; 20 MB at 4 x 16 |
| a file for each patient | 163 unlinks, one sync | a load syncs a file for each patient |
| **segments of frames, zeroed in place** | 163 small writes, one sync for each 4 MB segment | |

Only the last was built; the others lost on these counts, not on measurements. A frame holds all of one patient's records.
Pseudonyms are cut into ranges, so a slice is a range of the index under any layout. On a busy 32-core Xeon VM (commit c63010d),
300,000 records load in 0.2 s, and a purge is reported 5 to 15 ms after its contribution. Zeroing needs no free space, so
erasure works on a full disk. That is true of ext4 and XFS. A file system that copies on write needs room, and keeps the old
blocks until it reuses them.

**What crashes and failing disks demanded.** The tests run on a disk in memory that tears writes, loses unsynced sectors and
names, and forgets dirty pages when a sync fails, as Linux does. They fail, kill and cut the power at each file call in turn.
- Nobody can tell whose a torn or damaged frame was. So everything in a segment that is neither zeros nor a live frame is
  wiped before the first purge.
- A sync that follows a failed sync proves nothing. Each wipe stays listed until its write and its sync both succeed.
- A killed process may have written zeros and not synced them. The next one would find the patient absent and attest, and a
  power cut would bring the records back. So every segment is synced at start, and read again from the device.
- Wiping whatever fails its check would destroy a data folder that was copied to the wrong site. A segment's name therefore
  carries the format and a hash of the key, and a stranger is refused.

**Do the tests bite?** I planted eleven such bugs, one at a time. Eight failed a test, and one kept the tests from finishing. Two
survived: no sync at start, and a load that commits after an erasure has overtaken it. Both need a disk that is slow rather than
broken, and each has a test now. The tests also found a real gap: tainted checkpoints were unlinked at once but synced only with
the purge, which for a slow model is days later (f75e203).

**A limit, since lifted.** At first a read that *failed* was retried and never taken for damage, since wiping records over a
passing error would be worse. So one unreadable sector could hold up a shard's replay, or stop the site from starting. Since 4bde1ae
it counts as damage once a probe shows that the disk is up: see [a second reading](../reviews/a-second-reading.md#bad-blocks).
That [destroyed sound records](../bugs/passing_read_error_destroys_records.md), and is undone.
