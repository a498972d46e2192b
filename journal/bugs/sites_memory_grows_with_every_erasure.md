# A hub's memory levelled off, and a site's grew with every erasure

**Found by.** Our own long run. [An earlier one](../reviews/outside-tests-of-the-later-fixes.md#three-tests-of-dadfc442) could not tell a leak in the hub from a cache that had yet to fill.

**The method.** One hub and two sites of a development build shared one core. In each round, one site loaded 2,000 new patients of two hours each. The 2,000 of four rounds earlier were then erased, and the round waited for that, asked for a certificate and had both sites predict. The second run had small caches: 4 MiB of blocks, 2,048 rows of each table, and 40,000 unsaved rows. Memory is `RssAnon`, in MiB. No prediction was refused.

| minute | 1 | 5 | 10 | 20 | 30 | last |
|---|---|---|---|---|---|---|
| 84abcf5a for 36 minutes: erasures, millions | 0.23 | 1.00 | 1.84 | 3.31 | 4.39 | 5.02 |
| its hub | 117 | 361 | 371 | 390 | 394 | 396 |
| its first site | 130 | 281 | 420 | 562 | 783 | 844 |
| small caches for 33 minutes: erasures, millions | 0.16 | 0.64 | 1.17 | 1.98 | 2.71 | 2.92 |
| its hub | 81 | 98 | 109 | 118 | 118 | 122 |
| its first site | 116 | 204 | 287 | 424 | 507 | 524 |

**The hub.** We first took its slow rise for a leak of 10 to 20 bytes an erasure. So in the second half we asked the allocator each minute how much was in use. That moved between 304 and 338 MB in the first run and between 72 and 80 MB in the second, with no trend. The rest is freed memory that the allocator keeps. A leak of a few bytes an erasure would not have shown. The hub's descriptors rose from about 30 to 58, as it keeps each file of its database open. The runs had no links, and etcd was not measured.

**The site, and the cause.** A site grew by about 150 bytes for each erasure, with at most 10,000 patients stored. It kept its roster, its erased pseudonyms and who asked for each erasure only in memory. At a thousand erasures a day, that is 55 MB a year.

**Which structures.** A heap profile of a running site showed no single culprit. Nine held 2.6 to 11 MiB each: the roster's trie, the first request for each patient, the lists of the requests, the receipts' tags, the erased pseudonyms in the rules, in the store, in the inventory of checkpoints and in the chronicle, and the remembered roster. A start also built several lists of the whole roster for its first welcome.

**What was weighed.** None of this can be forgotten or reduced to a digest, since a site must name its erased patients to a ledger that has lost them. We built only the last design.

| design | verdict |
|---|---|
| Pack the sets more tightly. | They would still grow. |
| A lasting database, like [a hub's](../decisions/a-hubs-database.md). | It would be a second truth beside the recovery log and the trail, which a backup or a crash could put out of step with them. |
| `lsm-tree` or SQLite as a temporary store. | The first needs a folder whose files come and go under a backup. The second has no checksums, so a damaged key would read as not erased. |
| **Nameless files that each start fills again.** | Chosen. No format changes, and nothing outlasts the process. |

**The fix.** Each such structure is a table of the crate `tables`. Once it has about a megabyte of rows, it moves them to a sorted, checksummed file (`crates/scratch`). A welcome is gone through in order, and erasures that leave nothing to do go straight into such a table (`ExpectedRoster::everyone`).

One site of a development build loaded and erased 10,000 patients at a time. Each figure is from one run on a busy machine, with memory in MiB.

| erasures, thousands | 20 | 200 | 400 | 600 | 800 |
|---|---|---|---|---|---|
| running, before | 122 | 219 | 278 | 354 | 386 |
| running, now | 129 | 189 | 198 | 205 | 206 |
| after a restart, before | 30 | 80 | 137 | 191 | 239 |
| after a restart, now | 32 | 32 | 28 | 32 | 31 |
| the peak of that start, before | 73 | 133 | 218 | 321 | 390 |
| the peak of that start, now | 90 | 79 | 75 | 79 | 76 |

Just before those restarts, the site had 199, 282, 300 and 211 MiB, against 220, 332, 380 and 419. We have not repeated the half hour.

**The cost.** A site with some tens of thousands of patients or erasures now reads and writes these files on the thread of its rules. In that run, loads of new patients with one hour each took 26 to 62% longer, erasures 29 to 53% longer, and the last start 7.7 s instead of 3.3 s. A site stops if it cannot read such a file, and a restart mends that. With under 256 MiB free on its disk, it keeps further rows in memory.

**What is left.** An emptied site and a recovery were [mended later](emptied_site_needs_memory_for_all_its_erasures.md). A decided draft still keeps its author and reference in memory, a call that changed links its id, and a registry its list.

**The tests.** [The script](../../tests/known_bugs/fixed/sites_memory_grows_with_every_erasure.py) failed until the fix. It now also bounds the peak of a start, and loads erased patients again after a restart and after a lost ledger. The tests of `crates/scratch` were run only with the fix. In one seed of seven, the simulator's sites keep nearly all their rows in a scratch space.
