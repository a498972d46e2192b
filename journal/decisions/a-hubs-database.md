# Where does a hub keep sixty million patients?

**The problem.** At 6881317d a hub held every roster, link and erasure in memory, at about 0.4 kB for each patient, which is 24 GB at 60M.
Each snapshot wrote all of that again, and each start read it. Four mechanisms of our own (paged maps, a spool, a shelf and the snapshot) had moved only the entries' hashes and versions to disk, and
[a hub's memory had never been seen to level off](../bugs/hub_growth.md).

**The choice.** The growing collections are tables of one kind (`crates/tables`), and a hub keeps their rows in `lsm-tree`, the storage engine of the database fjall (`crates/hub/src/database/`).
The archive stays the truth, so the database needs no log of its own and can always be rebuilt.

## Which database?

An earlier trial on a busy machine gave the times. The rest is from reading the libraries; we built only the last option.

| option | a random insert | why not |
|---|---|---|
| redb, SQLite | 39 µs | Pseudonyms are random, so each insert dirties a page of its own. By default neither compares a checksum on each read, and a rotten key would read as "nobody holds this patient". |
| fjall | 9 µs | It took 4.7 s to reopen after a crash, and its journal only repeats our ledger. Each read takes a lock that writers hold while they sync, so the leader would wait for the disk. |
| **`lsm-tree` alone** | not timed apart | Chosen. A save writes its sorted rows straight into new files, and a snapshot reads a fixed list of files without that lock. |

The price is that we use parts of `lsm-tree` that its documentation hides, so its version is pinned. A B-tree would also find one patient's holders in one page, where we look into every level.

`lsm-tree` checks each block that it reads. But it records checksums of its list of files and of each whole file without comparing them at a start, so `checksums.rs` does that.
A start first spent at most two seconds on it, and left the rest to another thread. It [now checks them all](../bugs/starting_hub_answers_from_an_unchecked_file.md).

## How do the rules stay free of I/O?

A table has three layers: the changes since the last save, those being saved, and the saved rows. Without a database it is only the first, which is a `BTreeMap`. So sites, proofs and tests use the same types.
All the rest of the state is small, and is serialized into one row of the same commit. A field that nobody has named as a table is therefore still saved, only slowly.

**The last rows of each table stay in memory.** That one rule keeps a small federation's tables there whole, and in a large one it keeps the rows of recent erasures, since those tables are ordered by acceptance.
We rejected a cache of rows by recent use, because most of the rules' questions are about rows that do not exist, and a copy of a table's end answers those too.

**A roster** is the same binary trie as before, with one row for each node, so its roots and proofs have not changed.

## What each change gained

Each figure is one run of `tamsin-lab history` with 400 hospitals, unless it says otherwise. "Busy" is a 32-core machine under a load of 100 or more, so trust its memory and its processor time more than its clock.
"A storm" is the time in which the leader's thread applies three entries for 50,000 held patients and makes every status after each. It leaves out the making of those entries, and the network.

| busy machine | peak memory | restart | a storm, processor time | the same by the clock |
|---|---|---|---|---|
| 1M identifiers, all in memory (hub of ea19bbf7; the storm on unsaved tables) | 345 MB | 18 s, with no snapshot yet | 1.5 s | 2.0 s |
| 1M, the database (5ad779fd) | 626 MB | 3.8 s | 1.5 s | 1.7 s |
| 10M, the database | 1,241 MB, level for the last 200 s of 330 | 4.3 s | 7.3 s | 7.5 s |
| 10M, with reading ahead (74f579f4) | 1,772 MB, and still growing | 4.0 s | 2.4 s | 3.5 s |

**Reading ahead.** Each patient of a storm costs three scattered reads, and the leader made them one by one, some many times. Now eight threads fetch a step's rows first, and each table remembers the answers.
Those threads were at first started anew for each step, and memory no longer levelled off. We suspect the allocator's arenas, each of which keeps the most that it ever held. The threads now last, and the cache of blocks is 192 MB where it was 384.

**The storm at 40 hospitals is unchanged.** On an idle machine, in turn, its p99 was 374, 363, 376 and 407 ms before (8cb9d56d), and 398, 348, 390 and 372 ms with the database and reading ahead. The leading hub's peak memory went from about 325 to 360 MB.

[The ledger's page](../../docs/ledger.md#what-years-of-requests-cost) has the figures of an idle machine. A run of 60M identifiers there had not finished its replay when we stopped it after ten minutes, and gave no figures.
We have not run ten years of entries (38M), nor an hour's soak with real sites.

## What stands between this and its floor

- **The leader still waits for reads.** On the idle machine a storm took 1.6 s at 1M identifiers and 2.4 s at 10M, with the files in the system's cache. It could read ahead while the request is still being checked, or while its entry is on the way to etcd.
- **A rebuild takes about 18 µs for each identifier** at 10M, so at least 18 minutes at 60M. A roster's nodes are not read ahead, and the leader walks them twice for each load.
- **A restart reads the end of every table,** which it could leave until after it is ready.
- Open erasures and addenda are not tables. After a recovery of millions of requests they are all open for a while, and each save then copies and writes them.

## What went wrong on the way

- Keys were first encoded with `memcomparable`. Its decoder says that it is a format for people and its encoder says that it is not, so a pseudonym was written as bytes and read as text.
  The tables' own test has plain numbers for keys, and passed. The simulator, in which every seventh seed now reads through a database, failed at once. We use `storekey`.
- We guessed that the leader's time would go to the disk. In a profile of a replay at 4M identifiers, the two largest items were searches in memory: among the unsaved rows, and in the tables' ends.
- A save that a full disk refused left its unfinished files behind until the next start, and tried again every ten seconds. We found that by reading, and such files are now deleted.

## Should a fence keep every hospital's signature?

Yes, although that misses the goal of 20 GB a year. One day of 3,500 held patients, each with a fence of its own, took 95 MB of archive, which is 35 GB a year. The database adds under 1 GB.
The goal is met at up to about 1,900 fences a day. A request for a patient whom nobody holds needs none, and a list shares one.

| option | a year at 400 hospitals and 3,500 fences a day, computed | verdict |
|---|---|---|
| every signature, with its head (6881317d) | 52 GB | |
| **every signature, in a packed entry** | 35 GB, measured | Kept. Random bytes do not pack, so 33 GB is the floor. |
| only the holders' signatures, or a hash of all | under 1 GB | A certificate would rest on the hub's word that the other hospitals had left the tainted versions. |
| keep only the last fence of each hour, whose signatures imply the earlier ones | under 1 GB | The hospitals would no longer vouch for the time of the fence, and the archive's hash chain would have to be rewritten. |
| half-aggregated Ed25519 signatures | 17 GB | It is no standard, and outside tools could no longer check a hospital's signature as a signed note. |
| wait, so that requests share fences | halved by waiting about 25 s | It gives up the main job's time for a disk that costs very little. |
