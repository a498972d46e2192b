# Did the work for large federations slow down a small one?

After [the last timing](what-the-speed-work-gained.md), at e840665c, a hub's state moved into [a database](../decisions/a-hubs-database.md), the keepers began to save more, and the leader was changed [for 400 hospitals](four-hundred-hospitals.md). Any of these could have cost time at 40 hospitals.

**We found no clear change in the waits for erasures, but the leader sends 9% more in a storm.** The quietest run matched the earlier waits. The other two were slower, on a host that withheld processor time, so a loss of about a tenth could hide in them.
Every run below finished. None broke a promise, or refused or failed a prediction, and each full retrain on the loopback arrived at the same version.

## Method

We timed release builds of 6881317d and eadcfb3f alternately, three times each and without a warm-up, on a VM with 32 AMD EPYC cores and no AVX-512 VNNI that ran nothing else.
The sizes, commands and relay were [those of the last timing](what-the-speed-work-gained.md#method), without its trickles and faults. 6881317d was again polled, which adds to its waits.

**The column for e840665c is copied from that page, and comes from another VM.** We did not time the three changes apart here, nor any commit after eadcfb3f.
The host withheld 3, 120 and 43 core-seconds from the runs of 6881317d, and 1, 99 and 35 from those of eadcfb3f. At most 0.5% of packets were over 5 ms late.

## The default learner

Every run is shown, in order. Times are the p99 in ms unless the row says otherwise.

| regional | 6881317d | eadcfb3f | e840665c, earlier | aim |
|---|---|---|---|---|
| Storm of 5,000 | 6,118; 4,021; 4,055 | 1,180; 1,393; 1,200 | 1,155 to 1,283 | 1,000, missed |
| its acknowledgement | 3,022; 3,436; 2,844 | 607; 641; 799 | 581 to 624 | |
| its fence | 6,118; 4,021; 4,055 | 1,135; 1,347; 1,149 | 1,118 to 1,252 | |
| MB from the leader | 59.4; 58.0; 58.2 | 11.5; 11.6; 11.7 | 10.3 to 10.8 | 5, missed |
| predictions meanwhile | 5; 6; 5 | 7; 23; 12 | 8 to 13 | |
| One erasure, median | 537; 541; 489 | 368; 369; 364 | 364 to 378 | 340, missed |
| its p99 | 819; 656; 698 | 405; 415; 421 | 419 to 484 | 450, met |
| MB from the leader for 40 of them | 30.9; 31.0; 30.4 | 18.5; 18.4; 18.3 | | |
| a load meanwhile, median | 262; 262; 258 | 350; 356; 355 | 353 to 362 | |

| loopback | 6881317d | eadcfb3f | e840665c, earlier | aim |
|---|---|---|---|---|
| Storm of 5,000 | 776; 1,018; 838 | 443; 547; 526 | 436 to 496 | 225, missed |
| its acknowledgement | 492; 794; 565 | 307; 421; 357 | 331 to 375 | 60, missed |
| its fence | 628; 952; 727 | 388; 505; 486 | 404 to 454 | |
| the sites' core-seconds | 9.7; 11.4; 10.3 | 7.2; 8.1; 8.6 | 7.6 to 8.1 | |
| the hubs' core-seconds | 1.6; 1.7; 1.5 | 0.8; 0.9; 0.9 | 0.8 to 1.0 | |
| predictions meanwhile | 8; 51; 25 | 11; 100; 19 | 11 to 34 | |
| One erasure | 53; 75; 71 | 52; 63; 58 | 48 to 57 | 30, missed |
| its median | 37; 46; 39 | 37; 41; 38 | 36 to 41 | |
| its acknowledgement, median | 10; 13; 12 | 20; 19; 18 | 17 to 19 | |
| a load meanwhile, median | 17; 24; 22 | 31; 33; 35 | 32 to 36 | |
| Predictions for each core-second | | 13,633; 10,893; 10,205 | 11,673 to 13,313 | 20,000, missed |
| Predictions in bursts during a storm | | 88; 130; 139 | 84 to 102 | 20, missed |
| Loading and training, s | 9.2; 12.6; 9.9 | 7.2; 9.6; 8.2 | 7.0 to 8.5 | 4, missed |
| Fetching 5,000 certificates, s | | 2.70; 2.49; 2.59 | 2.20 to 2.58 | 5, met |
| Verifying them, s | | 0.42; 0.48; 0.43 | 0.41 to 0.42 | 1, met |
| Peak memory of the median site, MB | 141; 142; 136 | 160; 153; 151 | | |
| of the largest site | 169; 167; 170 | 229; 229; 221 | | |
| of a hub | 402; 374; 393 | 477; 460; 440 | | |

The memory rows do not compare like with like, since eadcfb3f ran three more scenarios. We have not traced the leader's extra megabyte. The keepers' further copies are our guess.

## A storm with neural networks

These ran in the same way on a second VM, with `tamsin-lab bench --hubs 3 --scenarios storm --learner mlp --shards 20 --slices 50 --tamsin FILE`.
**Its host was busy,** as the last row shows. Only the third run of 6881317d and the second of eadcfb3f were nearly undisturbed. Every run missed all three aims.

| loopback | 6881317d | eadcfb3f | aim |
|---|---|---|---|
| Complete, p99, s | 10.7; 10.5; 7.2 | 7.2; 4.6; 7.5 | 3.5 |
| Fenced, p99, s | 6.2; 3.3; 2.2 | 2.1; 1.5; 2.2 | |
| Acknowledged, ms | 999; 1,958; 638 | 535; 381; 409 | |
| Prediction p99, ms | 273; 781; 105 | 226; 413; 134 | 25 |
| the generator's own lag, p99, ms | 57; 35; 15 | 52; 59; 34 | |
| Peak memory of the median site, MB | 383; 376; 390 | 252; 243; 240 | 200 |
| of a hub | 471; 471; 456 | 354; 429; 363 | |
| The sites' core-seconds | 278; 286; 213 | 171; 137; 175 | |
| Core-seconds that the host withheld from the whole run | 306; 198; 31 | 247; 17; 253 | |

The storm is bound by the sites' processor time: 137 core-seconds take 32 cores 4.3 s of the 4.6. The aim needs under 112.
**Predictions were slower in the new commit's quiet run than in the old one's,** at 413 ms against 105. One such run of each cannot tell a regression from chance, and we have not traced it.

## What we failed to measure

We meant to time one site with 100M records: an erasure, a restart and its memory. We passed `--sites 1` with the scenario `site-restarted`, which needs two sites, so the benchmark refused. Those figures are still unmeasured.
