# What did the work on speed gain as a whole?

A storm on a regional network now takes 1.2 to 1.3 s instead of 4.2 to 5.9, and on the loopback 0.44 to 0.50 s instead of 0.70 to 0.83. **Most of our aims are still missed, and loads wait longer than they did.**
Every run finished. None broke a promise, or refused or failed a prediction, and each full retrain on the loopback arrived at the same version.

## Method

We timed release builds of 6881317d and e840665c alternately, three times each and without a warm-up, on an idle VM with 32 AMD EPYC cores and no AVX-512 VNNI.
Each run had 40 sites, 3 hubs and ten new stays a second, with TLS and syncing on. The later commit also has many fixes, the keepers among them, and a lease of 27 s instead of 5.

- **The loopback** had 12M records and 3,000 predictions a second. The later commit's benchmark drove both: `tamsin-lab bench --hubs 3 --scenarios single,storm --tamsin FILE`. For e840665c it went on with `bursts,certificates,serving`.
- **The regional network** had round trips of 40 ms, 50 Mbit/s for each node, 2M records and 1,000 predictions a second. Each commit's own `tamsin-lab bench --cluster` ran 40 single erasures and then a storm.
  For e840665c, 250 erasures a second followed for 20 s in the same federation, and then a fault in the second and third runs. The runs with 2,500 a second (on 4M records) and with `mlp` had federations of their own.
  The relay that delayed the packets is not in this repository. `--network regional` models the same links, but we did not run it here.

Four things qualify the figures.

- **6881317d can only be polled.** [Not polling](../decisions/timing-without-polling.md) by itself takes about 85 ms off a regional erasure, 140 ms off a regional storm, and 4 ms off an erasure on the loopback. So over half of the gain in the regional median is the benchmark's.
- **At 2,500 a second, 1.3, 1.6 and 2.0% of packets were over 5 ms late.** We distrust a run above 1%. All other regional runs were below 0.5%.
- The leader's megabytes cover a whole run of the benchmark, with its set-up and checks.
- The host withheld 14, 27 and 36 core-seconds from the runs of e840665c, and 1, 12 and 3 from the shorter runs of 6881317d.

## Without faults

Every run is shown, in order. Times are the p99 in ms unless the row says otherwise.

| regional | 6881317d | e840665c | aim | |
|---|---|---|---|---|
| Storm of 5,000 | 5,883; 4,420; 4,230 | 1,155; 1,189; 1,283 | 1,000 | missed |
| its acknowledgement | 2,880; 3,448; 3,236 | 581; 624; 597 | | |
| its fence | 5,883; 4,420; 4,230 | 1,118; 1,148; 1,252 | | |
| MB from the leader | 59.6; 58.6; 58.3 | 10.8; 10.7; 10.3 | 5 | missed |
| One erasure, median | 503; 547; 509 | 373; 378; 364 | 340 | missed |
| its p99 | 691; 751; 702 | 421; 484; 419 | 450 | met in two runs of three |
| 250 a second | | 1,828; 2,025; 2,246 | 1,000 | missed |
| loads meanwhile | | 771; 825; 896 | | |
| MB from the leader | | 78.1; 77.1; 79.9 | | |
| 2,500 a second | | 6,680; 7,309; 8,466 | 3,000 | missed |
| loads meanwhile | | 4,096; 3,576; 4,582 | 2,000 | missed |
| MB from the leader | | 122.6; 120.5; 119.8 | | |

| loopback | 6881317d | e840665c | aim | |
|---|---|---|---|---|
| Storm of 5,000 | 746; 829; 704 | 464; 436; 496 | 225 | missed |
| its acknowledgement | 445; 573; 457 | 369; 331; 375 | 60 | missed |
| its fence | 546; 713; 556 | 426; 404; 454 | | |
| the sites' core-seconds | 9.5; 10.8; 9.1 | 8.1; 7.6; 8.0 | | |
| the hubs' core-seconds | 1.6; 1.7; 1.4 | 0.8; 0.8; 1.0 | | |
| One erasure | 63; 57; 67 | 55; 48; 57 | 30 | missed |
| its median | 37; 41; 37 | 40; 36; 41 | | |
| Predictions for each core-second | | 13,313; 12,037; 11,673 | 20,000 | missed |
| Predictions in bursts during a storm | | 90; 84; 102 | 20 | missed |
| Loading and training, s | 8.9; 10.1; 9.4 | 7.2; 7.0; 8.5 | 4 | missed |
| Fetching 5,000 certificates, s | | 2.58; 2.24; 2.20 | 5 | met |
| Verifying them, s | | 0.42; 0.41; 0.42 | 1 | met |

We did not run the empty cells again. Earlier runs of 6881317d, on other machines, gave 5.1 s at 250 a second, 31 to 45 s at 2,500, 9,200 predictions, 122 ms in bursts, and 59 to 82 s and 9.5 s for the certificates.

## With faults, and with members

These are single runs of e840665c on the regional network. Each aim also says that no prediction is refused, and none was.

| | p99 | aim | |
|---|---|---|---|
| Each hub killed in turn | 2.85 s | 2.5 s | missed |
| The leader restarted | 1.30 s | 1.5 s | met, though [three of four runs on a busy machine](../decisions/how-long-a-lease.md) missed it |
| A storm with `mlp`, 20 x 50 | fenced in 5.28 s and complete in 5.91, with 160 MB from the leader | fenced in 1.5 s | missed |
| Each hub paused, or cut off | | 2.5 s | not measured here; [2.5 to 2.7 s on a busy machine](a-change-of-leader.md) |
| The leader killed in mid-storm | | 2.5 s more | not measured here; [2.1 to 2.9 s more on a busy machine](a-change-of-leader.md) |
| A site restarted | | 1.5 s | not measured here; [0.8 and 1.0 s on a busy machine](../decisions/how-long-a-lease.md) |
| A hospital's link dropped for 20 s | | none refused | not measured here; [none on a busy machine](../decisions/how-long-a-lease.md) |
| All hubs away for five minutes | | none refused with a standby | not measured |
| An emptied hub's return over 10 Mbit/s | | twice the time of its bytes | not measured here; [1.6 or 3.1 times, by which bytes count](../bugs/hub_never_catches_up_on_slow_link.md#the-gate) |

**The `mlp` storm's fence took three times as long as in [the one earlier quiet run](../decisions/members-travel-apart.md#what-it-gained),** which had 1.7 s. One run of each cannot tell a regression from chance, and we have not traced it.

## What got worse

| ms | 6881317d | e840665c |
|---|---|---|
| A load beside single erasures, median, regional | 260; 263; 266 | 353; 362; 360 |
| the same on the loopback | 20; 21; 20 | 35; 32; 36 |
| One erasure's acknowledgement on the loopback, median | 12; 12; 12 | 19; 18; 17 |
| Predictions in a storm, p99, regional | 4; 5; 5 | 13; 8; 13 |
| the same on the loopback | 7; 12; 15 | 20; 11; 34 |

The regional loads fit two known costs: 70 ms for [the keepers](what-the-keepers-gain.md), and about 40 for [giving way to erasures](../decisions/three-writes.md). We have not traced the other rows.
Predictions count only while a storm lasts, so a shorter storm has fewer calm moments to dilute its worst. That may explain the last two rows.

## Where is the bottleneck now?

We took no profile of e840665c, so this rests on the figures above and on the pages of the single changes.

- **Under steady erasures it is the leader's link.** At 2,500 a second the leader sends 120 MB, which takes its link 19 s of a run of under 30. At 250 a second, [versions were nearly all of its bytes](../decisions/the-pace-of-versions.md) before they were paced, and an erasure now waits for its round.
  The next gain needs smaller bases, or the other hubs' links.
- **A regional storm is 0.4 to 0.5 s above its floor** of 0.75 s. Half of its time passes before the acknowledgement. Copies, versions and the ledger's writes all share the leader's link.
- **One regional erasure is about 90 ms above its seven round trips.** It [waits](../decisions/three-writes.md#what-stands-between-this-and-the-floor) for the entry in flight, the holder's solve, and the last of 40 cosignatures.
- **A storm on the loopback now depends mostly on the sites.** They use 8 core-seconds, which is 250 ms of all 32 cores and so more than the aim by itself. The arithmetic needs under one.
  The acknowledgement comes after three quarters of the storm. It [waits for the keepers and the trail's deposit](../decisions/the-leaders-thread.md#what-stands-between-this-and-the-floor) while the holders are at work on the same machine. We would trace that first.
- **One erasure on the loopback gained nothing at the median,** although it is no longer polled.
- [Predictions](the-cost-of-a-prediction.md#what-stands-between-this-and-the-floor) and [loading](../decisions/what-a-holder-does.md#what-stands-between-here-and-the-floor) have their own lists. Predictions were 7 to 18% below that page's 14,300, which was measured on another VM.

We did not time dbd19c8 again. Its storm on the loopback took 450 to 539 ms on another machine, so we have about regained the first version's speed, and cannot claim more.
