# What did the fixes of d5d8d780's bugs cost in speed?

They cost next to nothing that we could measure. One acknowledgement on the regional network takes about 17 ms longer. We guess that this is its wait for the audit trail, and did not trace it.

We ran each commit's own benchmark alternately, three times each, with 40 hospitals and 3 hubs on an otherwise idle VM with 32 AMD EPYC cores. No prediction was refused in any run.

    tamsin-lab bench --hubs 3 --scenarios single,storm
    sudo tamsin-lab bench --hubs 3 --scenarios single,storm --singles 40 --records 2M --rate 1000 --network regional

| in each run, in ms | loopback, d5d8d780 | loopback, 4b287b8f | regional, d5d8d780 | regional, 4b287b8f |
|---|---|---|---|---|
| One erasure is acknowledged, median | 19, 19, 20 | 16, 16, 15 | 148, 145, 143 | 166, 159, 163 |
| One erasure is complete, p99 | 48, 58, 62 | 52, 58, 58 | 445, 439, 413 | 428, 417, 436 |
| A storm is acknowledged | 305, 351, 346 | 317, 333, 338 | 892, 881, 660 | 665, 946, 923 |
| A storm is complete | 419, 506, 477 | 444, 429, 453 | 1290, 1654, 1252 | 1416, 1230, 1329 |
| Prediction p99 during it | 13, 10, 12 | 16, 14, 19 | 6, 6, 18 | 27, 6, 7 |
| Loading and training | 7481, 7635, 7831 | 7331, 7091, 6935 | 5998, 6064, 5491 | 6270, 5915, 6056 |

Predictions in a loopback storm were 3 to 7 ms slower at the 99th percentile. We did not time `mlp`, registries' lists or recoveries. What each fix costs in availability is on its own page.

## With the later fixes

We measured 10bef0c2 in the same way, with bursts, certificates and serving too on loopback. No prediction was refused. The regional acknowledgement and the predictions in a storm were no longer clearly slower.

| in each run, in ms | loopback, d5d8d780 | loopback, 10bef0c2 | regional, d5d8d780 | regional, 10bef0c2 |
|---|---|---|---|---|
| One erasure is acknowledged, median | 18, 17, 17 | 14, 15, 16 | 155, 144, 150 | 157, 151, 155 |
| One erasure is complete, median | 34, 36, 36 | 33, 38, 37 | 370, 364, 371 | 371, 361, 363 |
| One erasure is complete, p99 | 49, 49, 49 | 44, 55, 53 | 418, 419, 422 | 424, 433, 445 |
| A storm is acknowledged | 291, 320, 328 | 314, 340, 305 | 813, 676, 1041 | 980, 629, 641 |
| A storm is complete | 393, 467, 438 | 407, 478, 431 | 1212, 1297, 1377 | 1320, 1330, 1242 |
| Prediction p99 during it | 11, 16, 16 | 23, 9, 13 | 13, 6, 8 | 5, 5, 6 |
| Loading and training | 7187, 7202, 7313 | 6761, 7411, 7453 | 5726, 5865, 5449 | 5645, 5814, 5171 |
| A storm is complete during bursts | 449, 423, 459 | 493, 473, 465 | | |
| Prediction p99 in those bursts | 111, 94, 108 | 110, 110, 112 | | |
| Fetching a storm's certificates | 2559, 2443, 2541 | 2420, 2533, 2618 | | |
| Verifying them | 522, 428, 416 | 367, 441, 402 | | |
| Predictions for each core-second (a count) | 15266, 13565, 13093 | 13505, 11004, 13541 | | |

Two figures were worse in every run: one erasure's regional p99, by 3%, and a storm during bursts, by 5%. We did not trace why. These runs have too few erasures to show [what the scratch files cost](../bugs/sites_memory_grows_with_every_erasure.md).
