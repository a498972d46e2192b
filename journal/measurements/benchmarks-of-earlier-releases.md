# Benchmarks of earlier releases

These figures stood in docs/benchmarks.md until 0.2.0, and are kept here as they were written. "0.2" means the work between 0.1.0 and 9c4fe45. [The current figures](../../docs/benchmarks.md) are in the manual.

## At 10bef0c2 and 3476ac74

With 40 hospitals, 3 hubs and the default learner on one 32-core AMD EPYC VM, at 10bef0c2, or at 3476ac74 where marked †. Each figure is the range of three runs, and no prediction was refused.

| | loopback | regional network: 40 ms, 50 Mbit/s a node |
|---|---|---|
| Synthetic records, and predictions a second | 12M, 3,000 | 2M, 1,000 |
| A storm of 5,000 erasures is complete | **0.44 to 0.56 s** † | **1.2 to 1.3 s** |
| Prediction p99 during it | 12 to 28 ms † | 5 to 6 ms |
| One erasure, median | 37 to 44 ms † | 361 to 371 ms |
| One erasure, p99 | 49 to 71 ms † | 424 to 445 ms |
| Predictions for each core-second | 11,000 to 13,500 | |
| Loading and training | 7.0 to 8.4 s † | 5.2 to 5.8 s |
| Fetching a storm's certificates, and verifying them | 2.4 to 2.6 s, and 0.4 s | |

    tamsin-lab bench --hubs 3 --scenarios single,storm,bursts,certificates,serving
    sudo tamsin-lab bench --hubs 3 --scenarios single,storm --singles 40 --records 2M --rate 1000 --network regional

- Each command gave one column. Every run, [at 3476ac74](what-the-redesigns-cost.md) and [before](what-the-fixes-cost.md); [the aims that we missed](what-the-database-and-copies-cost.md)
- With neural networks over the base (`--learner mlp --shards 20 --slices 50`), a loopback storm was complete in 5.1 to 5.8 s †, with a prediction p99 of 163 to 563 ms and none refused.
  The median site took 240 to 252 MB. One regional storm, at e840665c, was fenced in 5.3 s and complete in 5.9 s.

## Earlier releases

The rest of this page includes runs on separate machines and with 400 hospitals that we have not repeated.

**Every figure below, outside [the section on 0.2](#02), was measured on release 0.1 or shortly before it,** at the commit named. The commands are those of that time:
`tamsin bench` has since become `tamsin-lab bench`, and the default learner `curvature` has become `ridge`.

The benchmark ran with TLS, syncing and exactness on. It checks the answers as it goes, and no
run saw a broken promise or, unless it says so, a refused prediction. [reference/bench.md](../../docs/reference/bench.md) explains the scenarios and the
fields. Waits run from the first send until the client sees `complete`. F is one full retrain.

![The waits below, plotted](../../docs/images/waits.png)

## One machine: 0.1 against `baseline`

An otherwise idle 32-core AMD EPYC VM (AVX2) ran 40 hospitals, 3 hubs and the load generator: 12M synthetic records,
3,000 predictions a second with 24 hours of history each, and 10 new stays a second. The two commands ran alternately,
three times each, and **all three runs are shown**.

    git checkout dbd19c8     # called `baseline` below
    tamsin bench --hubs 3 --over 10s --learner mlp --shards 20 --slices 50
    git checkout 7c98b4c
    tamsin bench --hubs 3 --over 10s

`baseline` is the classic design: an ensemble of networks, 20 shards of 50 slices, and replay from the last clean checkpoint.
0.1 runs its default, `curvature`, which subtracts. So this compares two designs more than two commits; the tag
already has an early `curvature`.

| | aim | `baseline` | 0.1 | met |
|---|---|---|---|---|
| One erasure, p99, ms | 500 | 2063, 1951, 1998 | **75, 82, 73** | yes |
| its acknowledgement, p99, ms | 50 | 25, 20, 23 | 14, 17, 17 | yes |
| Storm of 5,000, p99, ms | 3000 | 5370, 5463, 5343 | **581, 554, 582** | yes |
| its longest wait, ms | 2 x p99 | 5390, 5485, 5343 | 581, 554, 582 | yes |
| its rows trained, F | 0.35 | 0.90, 0.89, 0.89 | **0.021** in each | yes |
| Concentrated storm, p99, ms | 3000 | 707, 1702, 1639 | 1159, 1043, 945 | yes |
| 5,000 one by one over 10 s, p99, ms | | 7346, 7357, 7499 | 130, 130, 129 | |
| Storm with a hospital down, others' p99, ms | + 5000 | 5783, 5262, 5319 | 5058, 4983, 4932 | yes |
| Storm with the leading hub killed, p99, ms | + 5000 | 5354, 5360, 5006 | 1715, 2943, 1832 | yes |
| Prediction p99 beside single erasures, ms | 10 | 7.3, 6.8, 6.9 | 5.1, 4.8, 5.1 | yes |
| in the storm | 10 | 476, 175, 643 | 10.0, 11.5, 15.5 | **no** |
| in a storm with bursts of 30,000 a second | 10 | 4211, 4466, 3863 | 161, 108, 121 | **no** |
| Predictions a second for each core used | 10,000 | 2449, 2358, 2422 | 11986, 12510, 10704 | yes |
| Full retrain, s | 15 | 5.5, 5.3, 5.2 | 7.0, 7.4, 7.1 | yes, but slower |
| Peak memory of the median site, MB | 256 | 103, 102, 103 | 111, 116, 113 | yes |
| of the largest site | | 165, 163, 135 | 161, 176, 160 | |
| of a hub with its etcd member | 1000 | 260, 261, 262 | 293, 297, 281 | yes |
| Checkpoints in all, MB | 4000 | 1852 | 282 | yes |
| at their peak, in lineages | 1.2 | 1.0 | 1.0 | yes |
| AUROC lost at the worst sample in a storm | 1 | 0.2 at most | 0.1 at most | yes |

A storm is over so soon that AUROC was sampled only two or three times in it, and once in the baseline's. The full
retrain comes last, when erasures have left 10.5M of the records.

The program then had two small corrections to certificates and a look-up. After the first, `243a91d` was run three more times, in a
quieter hour, alternating with its own `mlp` at 20 x 50:

| p99, ms | one erasure | storm | concentrated | hospital down | hub killed | predictions in the storm | in bursts |
|---|---|---|---|---|---|---|---|
| default | 58, 64, 52 | 469, 447, 437 | 850, 982, 824 | 5010, 5005, 4819 | 1464, 1937, 1782 | 9.1, 10.0, 17.0 | 77, 72, 111 |
| `mlp` | | 4353, 4705, 4537 | | | | 187, 67, 58 | |

There `mlp`'s one sample in each storm was 0.7 to 1.8 points of AUROC down, as its shards rolled back. The second correction, `2f7b3d0`, was not timed.

**The two misses** are predictions while all forty sites subtract in the same fifth of a second, which fills a machine that
they share with the generator. [The journal](../decisions/predictions-in-a-storm.md) has five attempts. With a machine for each
hospital, the storm's figure is 4 to 5 ms; the bursts' is still 50 ms (one run at `7c98b4c`, two cores a hospital, and the
generator itself up to 15 ms late at p99).

## Layouts, and 400 hospitals

The same kind of machine at `808cb6c`, three runs each. The first row is from the table above.

| hospitals | shards x slices | one erasure, p99, ms | storm, p99, ms | concentrated, ms | prediction p99 in the storm, ms | rows | checkpoints |
|---|---|---|---|---|---|---|---|
| 40 | **4 x 16** (default) | 75, 82, 73 | 581, 554, 582 | 1159, 1043, 945 | 10, 12, 16 | 0.021 F | 282 MB |
| 40 | 1 x 16 | | 418, 445, 455 | 2026, 2076, 2262 | 6, 8, 8 | 0.021 F | 70 MB |
| 40 | 20 x 50 | 79, 73, 63 | 863, 795, 626 | 547, 602, 428 | 54, 40, 17 | 0.021 F | 1408 MB |
| 400 | 4 x 16 | 125, 87, 92 | 927, 895, 926 | | 329, 325, 275 | 0.024 F | 2817 MB |

More shards give a concentrated storm more cores, and give an even one more checkpoints to touch. Four keeps both near a
second or below. The 400 hospitals (`--sites 400 --skew 100 --shared 0.3`) share the same 12M records; their hubs peaked at 638 MB.

## Separate machines, 40 ms apart

40 VMs of 4 cores for the hospitals, 3 of 8 cores for the hubs, and one of 8 cores (AMD EPYC) for the generator, at
`4a223d7`. A round trip took 40 ms between a hospital and a hub, and between two hubs; the generator had no added delay.
Traffic ran through tunnels that use the machines' cores. The 400 hospitals ran ten to a machine and differed 100-fold in
size, with 30% of patients at several. `baseline` was not run here.

    tamsin bench --cluster net --scenarios single,storm
    tamsin bench --cluster net --scenarios single,storm --records 120M --skew 100 --shared 0.3 --storm 50000

| hospitals, records, patients | 40, 12M, 0.24M | 400, 120M, 2.1M | 400, 500M, 8.9M (one run) |
|---|---|---|---|
| One erasure, p99, ms | 598, 565, 611 | 748, 657, 603 | 637 |
| its acknowledgement | 130, 153, 162 | 178, 173, 141 | 139 |
| Storm size | 5,000 | 50,000 | 50,000 |
| Storm, p99, ms | 737, 764, 733 | 3153, 4043, 2798 | 3453 |
| Prediction p99 in it, ms | 4.0, 5.0, 4.9 | 16.7, 16.2, 14.6 | 12.6 |
| Load and train, all sent by one client | 14 s | 110 s | 537 s |
| Peak memory of the leading hub + its etcd, MB | 148 + 118 | 813 + 427 | 1815 + 958 |
| Peak memory of a large site, MB (its records) | | 209 (1.3M) | 214 (5.9M) |

There were 30 to 100 single erasures in a run, so their p99 is the slowest or nearly so.

**Ten times the hospitals make one erasure 1.1 times slower** here (medians of three), and 1.2 times on one machine. For an
erasure a hub merges once, from the one contribution that changed, and then sends one version to each site and checks one
signature from each. In single runs on a busy Xeon, all the hubs' processor time over the single erasures came to 52 ms for each at 40
hospitals and 129 ms at 400, their idle work included.

## 0.2

These are of a release build at "Document the base and its members, with what they add and what a storm takes". The machines were AMD EPYC VMs,
whose traffic ran through tunnels that use their cores.

### 400 hospitals behind hubs of 1 Gbit/s

Twenty hospitals shared each of 20 machines of 8 cores. The three hubs and the generator had 8 cores each, and **each hub was capped at 1 Gbit/s each way.**
A round trip took 40 ms between a hospital and a hub, and between two hubs. Loading and training took 157 s.

    tamsin-lab bench --cluster net --records 120M --skew 100 --shared 0.3 --scenarios single --singles 30
    tamsin-lab bench --cluster net --records 120M --skew 100 --shared 0.3 --scenarios storm --storm 50000 --loaded

| | one erasure | storm of 50,000, three runs |
|---|---|---|
| Wait, p99, ms | 643 (median 470) | 4828, 5042, 6905 |
| its acknowledgement | 192 | 1534, 1509, 1737 |
| From accepted to complete, as the hub saw it, s | | 2.5, 2.5, 4.0 |
| Predictions refused | 0 | 0, 0, 0 |
| Prediction p99, ms | 22 | 20, 24, 16 |
| The leading hub sent to sites, MB | 1.0 to 1.4 | 186, 186, 194 |
| and received from them | 0.11 to 0.13 | 4.0, 4.0, 4.8 |
| Versions that answered, those of new stays included | | 15, 14, 17 |
| Peak memory of the leading hub + its etcd, MB | 1169 + 593 | 1209 + 617 |

Bytes are TCP's count of what arrived; in a storm the hub retransmitted another 151 to 177 MB. Those of one erasure are from five more, with no stays arriving.
A storm is slower than 0.1's above, which had no cap. **Under the same cap, 0.1's storm did not complete** in the 85 s that we gave it (one run):
its leader was deposed, and no successor lasted. [The journal](../decisions/sealing-and-relaying.md#can-relaying-carry-a-storm) has more.

**With the leading hub killed,** 0.2 at first never recovered either. Since [that was mended](../decisions/welcoming-in-turns.md), two kills during a `trickle` held erasures up
for 19.3 and 21.5 s at most, and acknowledgements for 5.3 and 5.9 s. Of 122,000 predictions in each run, 45 and 26 were refused.

### What a holder sends

For one erasure with the default learner, a holder sent 1,830 to 1,871 bytes, of which **795 are model** (the aim is 3 kB). 0.1 sent 441,751.
That is all that the link carried in a second, TLS included; an idle second takes 205. We took six erasures, among four hospitals on one machine.

### Predictions with trees or a GRU

Each hospital had 300,000 records and a 4-core machine of its own, and was alone in its federation. There were three for each learner, over the base.
Predictions had 24 hours of history, and came at random moments for 30 s: 75 a second, like the mean hospital of 40, or 700, like the busiest.
The members served every one, and none was refused. The aim is a p99 of 10 ms.

| p99, ms | 75 a second | 700 a second | 75, while it retrains | 700, while it retrains |
|---|---|---|---|---|
| `trees.py` | 4.2, 2.0, 2.3 | 4.6, 1.7, 2.1 | 3.9, 2.1, 2.3 | 4.0, 1.9, 2.5 |
| `gru.py` | 2.7, 2.7, 6.8 | 2.3, 2.7, 2.4 | 3.8, 3.7, 2.8 | 3.8, 5.8, 7.2 |
| `trees.py`, asked from another machine | 14.3, 12.6, 12.6 | 15.2, 13.7, 13.5 | 9.4, 9.3, 7.9 | 9.5, 8.2, 7.8 |

In the first two rows the client ran on the hospital's machine. The last row mostly measures our tunnels: `/healthz` alone took 11 to 13 ms at p99 just before,
and the sites' own histograms had 99.9% within 5 ms. A new stay every four seconds kept the members retraining.

The client was a Python script that timed each request from when it was due. `tamsin-lab bench` cannot give this figure, since it times predictions
only while erasures are open, when these members are dropped. Then, from another machine, it saw 10 to 15 ms.

## What is next

- **Beyond a million patients, the leading hub waits for its database.** A storm of 50,000 took its thread 1.6 s at 1M identifiers, and [2.4 s at 10M](../decisions/a-hubs-database.md).
- **A storm on one machine is bound mostly by the sites' processor time.**
- **Across a network, one erasure is bound by round trips, and many by the leading hub's link.**
  [The journal](what-the-speed-work-gained.md#where-is-the-bottleneck-now) explains both.

## Accuracy

**Against boosted trees.** On further patients, LightGBM on the same inputs, pooled and tuned, led 0.1 by **0.7 points (±0.25)**. 0.1 scored as
this learner does pooled. Its model card called the two level, from one test set whose interval was too wide to tell.

**Through a storm.** On 12M synthetic records, a build from before 0.1 kept its AUROC between 85.6 and 85.7 before, during and after 5,000 erasures.
Each storm was over in half a second, which left time for only two or three samples.

On 40 synthetic hospitals with 12M records, 0.1 lost 0.2 to pooling.
