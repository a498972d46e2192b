# A hub's memory grew with every load

[A database](../decisions/a-hubs-database.md) has since replaced the spool and the snapshots that this page describes, and their tests.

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

Each snapshot then turned out to add a step, partly since the allocator kept the snapshot's buffer of 1 MB. That is now 32 KB. Side by side, a follower had grown by 4.7 MB after 27 minutes without that change, and by 3.9 MB with it; it has no test.
With it, at 22 loads a second, the follower had grown by 1.4 MB after 10 minutes, 4.0 after 30, 5.8 after 60, 7.2 after 80 and 8.5 after 110. That is 112 MB a day over the whole run, so the check still fails, and 64 over the last half hour.

The state by itself does level off. In one run of the growth test with 8 million entries, it took 4.8 MB at half a million, 9.8 at two million, 11.4 at four, and 11.65 at both seven and eight.
We have not run a real hub until those bounds were reached, so **level memory is argued and not shown**. We have no test that fails for what remains.

**Leak or cache, with the database.** The check showed 684 MB a day at df2351fd. We then profiled a follower's heap under 18 loads a second. It grew from 2.28 to 2.85 MB in 116 s.

| what grew | kB | its bound |
|---|---|---|
| The newest rows of the Merkle tree | 346 | 4 MB, after 65,000 entries |
| The newest rows of other lists, such as the entries' times | 74 | 1 MB for the times, and less for the others |
| The archive's index of its newest segment | 49 | one segment |
| The new patients' rows, and the tables' last rows | about 80 | fixed numbers of rows for each table |
| A queue of the client of etcd | 21 | not traced |

So 96% of it is caches that are filling, and two minutes are far too short for that check. We changed nothing, and have still not run a hub until they are full.
