# What sealing and a base cost

Sealed members, a solve at each hospital, a purge that comes first and a base under every other learner all add work. Old is 39f8b53, the last commit
before them. Each pair ran alternately, three times, on a 32-core AMD EPYC VM that did nothing else: 40 hospitals, 3 hubs, 12M records and
3,000 predictions a second. None was refused in any run.

## The default learner: nothing that shows

New is b0b5004.

| | old | new |
|---|---|---|
| one erasure, p99, ms | 73, 65, 64 | 67, 61, 67 |
| storm of 5,000, p99, ms | 585, 566, 594 | 648, 519, 607 |
| the same in few shards | 1124, 1002, 1017 | 982, 954, 999 |
| prediction p99 in the storm, ms | 11.4, 9.8, 9.6 | 8.8, 8.8, 13.4 |
| processor seconds of all sites, for 100 single erasures | 15.6, 13.4, 13.4 | 19.5, 18.7, 17.7 |
| a hub's peak memory, MB | 384, 394, 384 | 308, 314, 310 |
| the median site's | 123, 121, 124 | 131, 131, 133 |

The solve moved from one hub to each holder, and every site now checks a signature and combines for each version. That is a third more of the sites'
time, and it does not show in the wait.

## A slow `mlp`, 20 x 50: better answers, for more work

With `--setting epochs=30`. Old is the networks alone, and new (1327d03) is the networks over the base.

| in a storm of 5,000 | old | new |
|---|---|---|
| AUROC before | 81.3, 81.3, 81.9 | 86.3, 86.0, 85.9 |
| at the worst sample | 80.9, 79.4, 79.8 (4 samples) | 85.5, 85.5, 85.5 (9 to 11) |
| purged, p99, s | as complete | 1.8, 1.6, 1.7 |
| fenced, p99, s | 0.70, 0.77, 0.89 | **1.6, 1.6, 1.7** |
| complete, p99, s | 22.6, 21.3, 20.0 | **30.6, 28.9, 29.0** |
| prediction p99, ms | 34, 27, 30 | **60, 27, 100** |
| a full retrain, s | 19.5, 18.7, 17.8 | **33.1, 31.4, 31.8** |
| the median site's peak memory, MB | 95, 93, 94 | **346, 336, 335** |

The bold rows are worse, and we have not profiled why. What we expect: the base must now be subtracted before the fence, on cores that 800 replays
are competing for; the retrain includes the base; and a run with cumulative slices keeps its whole shard in memory, of which each site here trains
20 at once. At 75 epochs (3ef629b) the fence took 1.2 to 1.4 s; [the figures](slow-models-before-0.2.0.md#the-purge-does-not-wait) are with the guide.
