# A hub's memory grew with every load

**How it showed.** Each load added 240 to 500 bytes to every hub's memory for good, so 40 loads a second would have filled 16 GB within
weeks.

**Cause.** The state kept the whole Merkle tree, each entry's time, each root of the rosters, each version and each contribution in memory.

**Fix.** Those lists are now a `Spool` (`transparency/src/spool.rs`), whose full pages the hub moves to an unnamed file in `data/`, with
checksums. Snapshots are written and read page by page. Old versions, proofs and certificates read the pages back. If the disk is full,
pages stay in memory. If it loses one, the hub exits and rebuilds them at its next start.

**Test.** `growth::old_entries_take_hardly_any_memory_and_their_versions_and_proofs_are_still_to_be_had`, which measures its own process.

**Cost.** The file takes as much disk as the lists took memory, and `du` does not see it. The snapshot's format changes. Looking up an old
contribution by its name reads that hospital's history from the file. Memory is not quite level: about ten bytes stay for each version and
one for each load, which at four versions and 40 loads a second is some 7 MB a day. Patients and erasures stay in memory as before, and the
archive, the snapshot and the time of a restart still grow with every entry.
