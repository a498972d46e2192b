# A hub's memory grew with every load

**How it showed.** Each load added 240 to 500 bytes to every hub's memory for good, so 40 loads a second would have filled 16 GB within
weeks.

**Cause.** The state kept the whole Merkle tree, each entry's time, each root of the rosters, each version and each contribution in memory.

**Fix.** Those lists are now a `Spool` (`transparency/src/spool.rs`), whose full pages the hub moves to an unnamed file in `data/`, with
checksums. Snapshots are written and read page by page. Old versions, proofs and certificates read the pages back. If the disk is full,
pages stay in memory. If it loses one, the hub exits and rebuilds them at its next start.

That was not enough: an hour's run still grew by 75 MB, and by 66 MB of it within three minutes, when the archive's first 16 MB segment filled. There were three more causes.
The scrub read each segment whole, and the allocator kept that buffer once for each thread that had run it; it now reads a record at a time. The index of versions took ten bytes for each;
versions now lie in the file as chains, of which at most a million ends stay in memory (`state/versions.rs`). And each page left its place in the file in memory; those places are now a `Spool` too.

**Test.** `growth::old_entries_take_hardly_any_memory_and_their_versions_and_proofs_are_still_to_be_had`, which measures its own process.
So does `the_scrub_never_has_a_whole_segment_in_memory` in `crates/ledger/tests`. `shelved_versions_leave_no_index_in_memory` is in `crates/protocol/src/state/versions.rs`.

**Cost.** The file takes as much disk as the lists took memory, and `du` does not see it. The snapshot's format changes. Looking up an old
contribution by its name reads that hospital's history from the file. The chains' ends grow to about 10 MB over the first weeks. Asking for a version
that never existed reads about 120 pages for each year of four versions a second. Patients and erasures stay in memory as before, and the
archive, the snapshot and the time of a restart still grow with every entry.

**What we measured.** With these fixes a real follower, at 23 loads a second, grew by 8 MB in 70 minutes: by 1.5 MB in the first ten, and by 2.2 MB in the last thirty, partly in steps. That is 168 MB a day over the whole run,
so a check that demands less than 100 MB a day still fails, and over two minutes it shows 400. A profile of the heap after 205 s found 1.8 MB in use. The parts of it that grow were the state's maps, with their patients and the chains' ends,
the archive's index of its newest segment, and the caches of pages. All but the patients are bounded, by about 10 MB for the chains' ends and by less for the others. Limiting the allocator to one arena changed little.
We have not run a hub until those bounds were reached, so **level memory is argued and not shown**. We have no test that fails for what remains.
