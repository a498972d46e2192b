# A hub's memory levels off, and a site's grows with every erasure

**Found by.** Our own long run. [An earlier one](outside-tests-of-the-later-fixes.md#three-tests-of-dadfc442) could not tell a leak in the hub from a cache that had yet to fill.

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

**The site, and the cause.** A site grew by about 150 bytes for each erasure, with at most 10,000 patients stored. It keeps its roster, its erased pseudonyms and who asked for each erasure only in memory. At a thousand erasures a day, that is 55 MB a year.

**Why that is open.** No code was tried. A site must refuse an erased patient for good and prove its whole roster, so none of this can be forgotten. It would have to move into a database, as [a hub's state did](a-hubs-database.md), and each start and each full welcome now reads all of it.

**A start needs more.** Between 20,000 and 220,000 erasures, the peak of a start grew by 360 bytes for each, in one run. The first welcome builds several lists of the whole roster at once (`Core::begin`). So packing the lasting sets more tightly, or moving only them to a disk, might satisfy the test while a site still failed to start. A fix must also judge a welcome bucket by bucket. And a site that read its erased patients from a disk would have to stop when that disk fails.

**The test.** `sites_memory_grows_with_every_erasure.py` is an expected failure.
