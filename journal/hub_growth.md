# A hub's memory grew with every load

**How it showed.** Each load added 240 to 500 bytes to every hub's memory for good, so 40 loads a second would have filled 16 GB within
weeks.

**Cause.** The state kept the whole Merkle tree, each entry's time, each root of the rosters, each version and each contribution in memory.

**Fix.** Those lists are now a `Spool` (`transparency/src/spool.rs`), whose full pages the hub moves to an unnamed file in `data/`, with
checksums. Snapshots are written and read page by page. Old versions, proofs and certificates read the pages back. If the disk is full,
pages stay in memory. If it loses one, the hub exits and rebuilds them at its next start.

**Test.** `growth::old_entries_take_hardly_any_memory_and_their_versions_and_proofs_are_still_to_be_had`, which measures its own process.
The index of versions still grows, and `shelved_versions_leave_no_index_in_memory` in `crates/protocol/src/state/versions.rs` is expected to fail until it does not.

**Cost.** The file takes as much disk as the lists took memory, and `du` does not see it. The snapshot's format changes. Looking up an old
contribution by its name reads that hospital's history from the file. Memory is not quite level: by count, about ten bytes stay for each version and
one for each load, which at four versions and 40 loads a second is some 7 MB a day. Patients and erasures stay in memory as before, and the
archive, the snapshot and the time of a restart still grow with every entry.

**What we measured.** In the test an entry with a version takes 13 bytes, where it took 181. A real follower, at 21 loads a second for 19
minutes, grew by 300 kB in the first minute, by 1.7 MB at once in the eleventh, and by 56 kB a minute over the last six. That last rate is
80 MB a day, or 47 bytes a load. Over the whole run it is 307 MB a day, and over the first two minutes 370, so a check that demands less than
100 MB a day of a short run still fails. A hub that is nearly idle shows 98 MB a day over its first three minutes, and the heap in use grew
far less than the resident memory, so much of this seems to be the allocator's.

A longer run, at 25 loads a second, grew by 5 MB in its first 33 minutes, and by some 50 MB a day at the end of them. Then the archive's first
16 MB segment filled, and within three minutes the follower grew by 66 MB, as 16 MB in each of four of the allocator's arenas. That looks like a
segment's read buffer that each arena keeps, which would bound it by the number of threads, but we have not confirmed that.
Over the last 23 minutes of that hour it grew by 3.4 MB more, and by 75 MB in all, so the check of 100 MB a day fails over an hour too. We have not shown that memory levels off.
