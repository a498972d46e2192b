# How little can a holder do for an erasure, and for a load?

**Problem.** A traced storm of 5,000 at 40 sites wrote 303 MB of checkpoints and read 281 MB back. Its purges made 340 syncs, and subtraction took 220 ms,
where the whole storm should take 225. One erasure cost its holder 16 ms. Loading and training 12M records took 8.9 s against a floor of 0.8, and the
Gram kernel was 29% of that. No bit of any model may change, and no stored format did.

## Arithmetic

These are the best of 150 or 200 repeats on one core of a Zen 5 machine whose load was over 100, so the same program varied by half from run to run. Old and new ran
alternately or side by side, and always gave the same digests. A row's time includes its features, which did not change.

| change | before | after |
|---|---|---|
| Expanding and packing a row's terms with the widest vectors | 5.6 to 8.1 µs a row | 3.7 to 4.4 |
| Then bytes in place of 16-bit terms (`vpdpbusd`), 1,024 hours a batch in place of 256, aligned panels, and the triangle in the order of its memory | 3.7 to 4.4 | 2.0 to 3.6 |
| The same on AVX2 | 6.7 to 11.3 | 4.5 |
| AVX2: passing over words that are zero | 4.5 | 3.4 to 3.7 |
| Portable path: bytes, no zeros, and `wide`'s dot product | 46 | 11 to 12 |
| Cholesky: four columns for each pass over a band, vector division, and rows made as they are needed | 4.6 to 5.4 ms a solve | 2.5 to 3.5 |
| `mlp`: dense inputs, eight records side by side, the widest vectors | 5.4 to 7.4 µs a row | 2.3 to 2.8 |

Subtracting one stay went from 0.5 ms to 0.2. The four parts of the second row were not timed apart.

- **Terms always fitted a byte,** since they lie within ±127. VNNI wants one side unsigned, so 128 is added and its effect taken out again. AVX2 moves the signs to the other side.
- **Floats keep their bits** because each sum keeps its order, and only independent sums run side by side. That rules out fused multiply-adds. A dense zero changes nothing
  in `mlp` but the sign of a zero sum, which the rectifier removes. Skipping zeros there was a wrong guess of the first version: each input cost an index, and one chain of additions.
- **What failed.** The first vectorised expansion gained nothing: `pulp` called the closure through a wrapper that was not inlined, so it ran as SSE2 (`learn/src/vectors.rs`).
  Left to the compiler, the portable kernel on bytes was slower than before, at 60 µs. Making the solve's rows late was meant to remove its stall on gathering a column, and took that only from 17% to 14% of the samples.
- **We tuned for the wrong processor at first.** The quiet machine below turned out to have only AVX2, and there the kernel was still a quarter of all samples. That led to skipping zeros.

## The disk

A file that saw the patient must go, and a file of differences would itself be the patient's sums. So a checkpoint cannot be written in proportion to the erasure.
It can only be written later, and once for many.

| change | before | after |
|---|---|---|
| A head found at a restart is read into memory then | a shard's first erasure read its head back | no read |
| A head is written once it has been still for 500 ms after an erasure, or 200 after a load | five erasures 300 ms apart wrote five times, and a storm wrote before it was complete | they write once |
| Deleting a contributed label no longer syncs the folder of checkpoints | two such syncs an erasure, the second before the attestation | one |
| A purge overwrites all its segments, and then syncs up to eight at once | a storm's four to six syncs in series | the same syncs, overlapping |
| Later hours are appended to a stay, and not sorted into it through a tree | | not timed alone |

The price is a longer time in which a kill costs a shard's rebuild, which is itself about twice as quick now. We did not wait ten seconds, which would also merge the writes
for arriving stays, because a site counts as settled only once its heads are on disk, and audits wait for that.

## The whole

`tamsin-lab bench --hubs 3`, 40 sites and 12M records, on an idle machine with 32 cores and AVX2. "Before" is fa466fb8, and "after" adds all of the above but skipping zeros.
In the runs marked \*, the machine's host withheld 250 to 570 core-seconds, so they show little.

| | before | after |
|---|---|---|
| Load and train, s | 9.8, 8.9, 14.2\* | 7.6, 9.0\*, 16.1\* |
| Full retrain, s | 7.0, 6.9, 9.9\* | 5.0, 6.8\*, 6.1\* |
| Storm complete, ms | 677, 606, 653\* | 535, 735\*, 651\* |
| of which after the fence | 182, 113, 188\* | 41, 55\*, 46\* |
| One erasure, median, ms | 38, 34, 517\* | 35, 299\*, 181\* |
| `mlp`, 20 x 50: storm, s (one run) | 7.9 | 4.7 |
| its median site, MB | 379 | 244 |

## Work that nobody asked for

- **The census of plausibility** is new since 6881317d, and read 5,000 patients again after each single erasure. It took 8% of the sites' processor time in the `single` scenario at 8 sites
  with few predictions, so it is one cause of the 17% that sites have added since then. We did not profile 6881317d to find the others. A change to under 1% of the sample now waits half a minute.
  **The gain is not shown:** the one run afterwards met a load of up to 1,000 and took several times as long, and the census still had 9%.
- **An idle federation** of 8 sites and 3 hubs used 0.73 cores on the busy machine. etcd took 56% and its gates 7%, since hubs poll it every 50 and 100 ms and write to it several times a second.
  Each site took 0.02 cores, which makes 0.8 at 40. The profile is flat, with waking threads at its top: a site has timers of 50 and 100 ms. None of this was changed.

## What stands between here and the floor

- A load's time includes the benchmark's making of records and CSV, and each hospital's requests go one after another, with two ledger writes each.
- A storm still leads to 291 MB of checkpoints, half a second later. A load whose requests come over 200 ms apart still writes every head after each. Most such files are deleted before they reach the device.
- CSV numbers go through the standard parser, and not through the short path that predictions use.
- Each row has a keyed hash of five BLAKE3 blocks in series, which was 8% of the sites' time. Sixteen rows could be hashed at once, but the library offers that only through an unstable interface.
- Each portion of 4,096 rows and each subtraction copies and hashes the whole 1.76 MB head, about 1 ms. Hashing less would change the digests.
- A single erasure is now mostly its solve, whose floor is 0.9 ms.
- `mlp` writes a file and starts a thread for each of its 1,000 slices. Finding free inodes alone took over a tenth of its samples on ext4 without a journal.
