# What did the work on storms gain on one machine?

At 40 hospitals, a storm of 50,000 now takes 2.1 to 2.3 s, where the release 0718e156 took 3.4 to 3.7 s. **We missed our aim of 1.5 s.** The neural networks missed their aims too. One erasure on the loopback is as fast as before.

## Method

Each of the three comparisons below had a fresh, idle AMD EPYC machine with 32 cores. Old and new took turns, three times, with no warm-up. Every run is listed, in its order. Checksums showed that the programs differed.
No prediction was refused or failed, no promise was broken, and each retrain from nothing gave the same version. Add these flags to `tamsin-lab bench --hubs 3`.

| name | flags |
|---|---|
| 50,000 | `--rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm` |
| regional | `--rate 1000 --network regional --records 2M --scenarios storm,hub-killed` |
| loopback | `--scenarios single,storm` |
| 64 hospitals | `--rate 200 --network regional --sites 64 --hub-mbit 30 --records 500k --storm 2000 --scenarios storm,hub-killed` |
| one network | `--scenarios storm --records 4M --learner mlp --interaction 0.75` |
| 20 by 50 | `--scenarios storm --learner mlp --shards 20 --slices 50` |

## Against the release

| figure | 0718e156 | cc8ee342 |
|---|---|---|
| 50,000: complete, s | 3.62, 3.68, 3.39 | **2.09, 2.26, 2.08** |
| its 202, s | 2.19, 2.56, 2.13 | 1.32, 1.62, 1.29 |
| its slowest load, s | 2.79, 2.71, 2.78 | 1.69, 1.75, 1.80 |
| its prediction p99, ms | 9, 14, 8 | 13, **96**, 13 |
| the leader sent, MB | 28.7, 28.2, 26.6 | 14.0, 13.8, 14.1 |
| a hub's peak memory, MB | 328, 324, 325 | **431, 443, 436** |
| regional: complete, s | 1.34, 1.42, 1.21 | **0.84, 0.88, 0.79** |
| its prediction p99, ms | 5.6, 6.8, 6.6 | 8.6, 7.3, 7.3 |
| with the leader killed, s | 3.20, 3.22, 3.36 | 2.87, 2.98, 2.47 |
| loopback: one erasure, median, ms | 41.6, 38.8, 40.1 | 44.2, 41.1, 40.3 |
| its p99, ms | 65, 55, 53 | 60, 56, 54 |
| its storm, ms | 490, 429, 437 | 387, 408, 353 |
| that storm's prediction p99, ms | 7.7, 12.4, 9.4 | 9.2, 11.5, 12.8 |
| loading and training its 12M records, s | 7.7, 6.7, 7.3 | 8.1, 8.0, 7.5 |

A hub needs a third more memory in the large storm. In the run with a prediction p99 of 96 ms, `late_share` was 0.011, just over the 0.01 at which we distrust a run.

## Against the start of this work

The release is older than dbdcff31, where this work began. The crates `learn` and `unlearn` are the same at 7fcc2fd5 and cc8ee342. This machine had no AVX-512.

| figure | dbdcff31 | 7fcc2fd5 |
|---|---|---|
| 50,000: complete, s | 2.79, 3.25, 3.21 | 2.16, 1.94, 2.38 |
| its 202, s | 1.63, 1.59, 1.47 | 1.41, 1.27, 1.55 |
| its slowest load, s | 2.42, 2.62, 2.72 | 1.65, 1.63, 1.86 |
| one network: complete, s (the aim is 5) | 13.96, 13.88, 7.95 | 5.70, 6.51, 7.45 |
| its sites' processor time, s | 419, 416, 242 | 170, 170, 205 |
| 20 by 50: complete, s (the aim is 2.5) | 6.33, 6.63, 5.72 | 5.36, 5.35, 5.44 |
| its sites' processor time, s | 198, 199, 182 | 173, 170, 171 |
| its prediction p99, ms | 151, 906, 147 | 172, 148, 296 |
| loopback with `--records 2M`: one erasure, median, ms | 40.5, 42.7, 42.0 | 38.5, 42.8, 42.1 |
| its storm, ms | 420, 430, 437 | 403, 437, 434 |
| until a list's call leaves its site, median of twenty, ms | 210, 211, 228 | 80, 84, 87 |
| the slowest of those, ms | 377, 422, 383 | 115, 117, 115 |
| a site's start after 1M requests, s | 3.49, 3.35, 3.41 | 1.73, 1.72, 1.78 |

For the last three rows, one of three sites with one hub took twenty lists of 50,000, a second apart. Then it was killed, and timed until it answered `/v1/status`.

## Each line of work by itself

Each program is dbdcff31 with one line of work, and one build of the benchmark drove them all.

| 50,000 | complete, s | 202, s | slowest load, s | leader sent, MB | hub's peak, MB |
|---|---|---|---|---|---|
| dbdcff31 | 2.63, 3.05, 2.87 | 1.44, 1.57, 1.55 | 2.29, 2.22, 2.42 | 26.3, 26.1, 27.9 | 393, 391, 403 |
| Applying beside the write, 7de1a68c | 2.48, 2.44, 2.75 | 1.36, 1.40, 1.46 | 1.77, 2.23, 1.99 | 25.1, 26.6, 27.5 | 438, 426, 431 |
| Streaming the keepers' pages, fe13d4e0 | 2.95, 2.72, 2.61 | 1.72, 1.62, 1.51 | 2.35, 2.40, 2.28 | 16.4, 16.2, 16.5 | 373, 392, 388 |
| The work at the asking site, da3f741a | 2.72, 3.09, 3.02 | 1.41, 1.77, 1.59 | 2.07, 2.47, 2.74 | 26.7, 30.7, 30.1 | 401, 398, 401 |

Only the first shortens the median wait by more than the runs vary, and it costs 40 MB. The keepers' pages save two fifths of the leader's bytes. **By themselves, neither they nor the asking site's changes show a gain in the wait or in the 202.**

| 64 hospitals, s | dbdcff31 | the round of bases, 28b0e6d0 |
|---|---|---|
| complete | 1.58, 1.52, 1.46 | 1.24, 1.46, 1.33 |
| its 202 | 0.39, 0.40, 0.40 | 0.43, 0.84, 0.38 |
| its slowest load | 0.87, 0.86, 0.90 | 0.99, 0.93, 1.01 |
| complete, with the leader killed | 4.71, 4.45, 4.42 | 3.11, 3.42, 3.69 |

These are the milliseconds of the leader's thread in `cargo run --release -p tamsin-hub-rules --example storm 400 300000 50000 5`. Both commits reached the same root.

| step | aa8972f4 | 7de1a68c | beside the writes, at 7de1a68c |
|---|---|---|---|
| applying the requests, copying and replying | 293, 254, 277 | 73, 68, 86 | 113, 112, 138 |
| of that, until the holders are told | 213, 184, 197 | 11, 11, 15 | |
| the attestations | 288, 267, 274 | 91, 99, 111 | 85, 83, 113 |
| fencing, completing and copying | 90, 81, 83 | 26, 21, 28 | 40, 33, 41 |

## What we did not time

We did not time the networks against the release, or a lost ledger, the overload scripts or an emptied hub. Nor did we time the leader's budgets, the sites' training or the single large write by themselves, or the single commits within a line of work.
