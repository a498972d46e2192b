# What did the fixes at the limits cost?

**A storm of 50,000 takes 13% longer:** its median rose from 1.97 to 2.23 s, and every new run was slower than every old one. We did not find out which fix costs this. A single erasure's p99 and the loading of 2M records were also a little slower in every run. The largest site needs a sixth less memory in the large storm.

Old and new took turns three times, with no warm-up, on a fresh, idle AMD EPYC machine with 32 cores. Every run is listed, in its order. The large storm is `tamsin-lab bench --hubs 3` with `--rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm`, and the loopback is the same command with `--scenarios single,storm --records 2M`. Each commit ran its own build of the benchmark.

| figure | b0885af8 | 503a9603 |
|---|---|---|
| 50,000: complete, s | 2.08, 1.97, 1.96 | **2.23, 2.28, 2.16** |
| its 202, s | 1.44, 1.29, 1.21 | 1.35, 1.40, 1.30 |
| its slowest load, s | 1.78, 1.66, 1.65 | **1.92, 1.95, 1.84** |
| its prediction p99, ms | 12, 18, 29 | 10, 21, 10 |
| peak memory of a hub; of the largest site, MB | 424, 441, 432; 292, 307, 300 | 416, 398, 423; 252, 239, 253 |
| loading and training its 8M records, s | 7.9, 8.3, 8.1 | 8.6, 7.6, 8.4 |
| loopback: one erasure, median, ms | 38.7, 36.9, 37.9 | 40.3, 37.7, 40.9 |
| its p99, ms | 51.8, 53.2, 49.0 | **58.0, 54.0, 54.3** |
| its storm of 5,000: complete; its 202, ms | 383, 372, 383; 205, 188, 188 | 376, 329, 408; 209, 190, 192 |
| that storm's prediction p99, ms | 16, 20, 6 | 14, 23, 13 |
| peak memory of a hub; of the largest site, MB | 170, 178, 175; 148, 149, 141 | 177, 180, 176; 132, 142, 142 |
| loading and training its 2M records, s | 2.08, 2.12, 2.24 | **2.29, 2.24, 2.32** |

No prediction was refused or failed, no promise was broken, and each retrain from nothing gave the same version. In every large storm `late_share` was under the 0.01 at which we distrust a run, though the first old run came close, at 0.0096. In the first new run the processors waited 11.5 s in all for their host, against 2 s at most in the others. Three runs are too few to be sure of differences of a few percent, such as the 2 ms in a single erasure's median.
