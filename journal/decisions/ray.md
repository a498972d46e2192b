# Ray only places workers

**Problem.** A storm leaves every shard of a slow learner to be replayed, and a site could train only as many at once as it had cores.
Hospitals that have more machines have them under Ray. But Ray spills objects to disks, keeps logs, keeps the arguments of tasks, and by default
runs anybody's code; and `purged_at` promises that no disk has the patient.

## Options

| | for | against |
|---|---|---|
| slices as arguments or objects | the least code | the object store is a file in `/dev/shm`, and it spills. We planted a record there, and found it in the store, in a spilled file and in a log |
| workers call the site, with a one-time secret | Ray carries no record | the secret passes through Ray, and the site must open a port |
| one Ray driver for each worker, as the worker's `command` | no change in Rust | a driver's memory for each worker, and the site cannot learn the cluster's size |
| **one placer; the site calls each worker, and each end pins the other's certificate** | Ray carries no secret either, and no process with Ray in it sees a record | `cryptography` on the nodes, and a range of ports there |

Only the last was built, in "Train on a site's Ray cluster, and pin each site's own hardware".

## Slow, hung or gone

*Overturned in part: the first pulse now comes from [a supervisor process](confining-a-worker.md), and a candidate [gives way to erasures](sharing-a-cluster.md).*

One timeout used to cover a whole slice, so a slice of over ten minutes was killed for ever, and a frozen node would have cost ten minutes. Now there are two pulses.
A worker sends one while it uses a processor, and the timeout counts from the last. The tunnel, another process, sends one every second, so a learner that holds
Python's lock does not look like a lost node. A loop that never ends looks like work, so `slice_limit` remains.

A run keeps its slices at the site, and hands them to another worker if it loses one. Failing the run would have been simpler, but a run that has been tainted
may keep no checkpoint, so its erasures would have started again from the beginning, and an audit would have failed.

A worker that is left idle for 15 seconds ends itself. That one rule frees GPUs, empties the workers of a site that is frozen or cut off, and prevents a deadlock:
the scheduler hands out slices, not runs, so a paused run could hold the place that a more urgent one waits for.

## Eight machines against one

`scripts/ray-storm.py`: one hospital, 300,000 synthetic records, the example GRU with `--epochs 70` in 40 shards of 8 slices, and a storm of 125 patients, which is one
hospital's share of 5,000. It replays 225,393 records. The machines were one-core AMD EPYC VMs on a tunnelled network, with the site, its hub and Ray's head on another.
They differed in speed: 39,000 to 82,000 records a second in one short trial, and 54,000 for the single one. The build was a release one, from just before
the base's member changed and inputs with a direction were hidden from the GRU.

| | longest wait | times shorter |
|---|---|---|
| 1 machine | 596 s | |
| 8 machines, two runs | 121 s, 115 s | 4.9, 5.2 |
| 8, one of them destroyed after 35 s | 112 s | 5.3 |
| 7, one of them cut off after 26 s | 145 s | 4.1 |

All five runs ended with the same `model_version`. Both lost nodes were given up after 15 s, and the one that was cut off had ended its worker by 17 s.

**We aimed at 6 times, and did not reach it** until the changes in the next section. In the run with a machine destroyed, each of the other workers used 80 to 97 s of its processor. The rest is nearly fixed: about 7 s
to start the placer, and a tail in which the last shards finish while other machines have nothing to do. A shard took 15 s on average. Both should shrink in proportion for a model that
takes hours, but we have not measured one.

## Shortening the start and the tail

"Begin a batch with its longest replays, and join a Ray cluster ahead of need" does two things.

- Erasures that come in one batch are numbered by their first slice, not by their shard. The queue is unchanged: earlier batches still go first, and an erasure
  waits for two runs at most. So is the forecast, whose requests come one at a time. In a model of 1,000 such storms on 8 equal machines, the longest wait fell from
  1.11 to 1.05 times an even share of the work. The price is the median wait, which rose from 0.61 to 0.64 of it.
- A site starts its placer when it starts, not at its first run. That helps only the first replay after a start, which is what the script times. Workers are still
  not kept ready: an idle one would hold a GPU, and its ending is what the section above relies on.

We measured again with 110 epochs, to be sure of ten minutes on one machine, and with the site up for 20 s before the storm. It replays 219,227 records. The machines were
other one-core AMD EPYC VMs, and the sites, their hubs and Ray's head shared one with 8 cores. The build was a release one, with and without that commit.

| | longest wait | times shorter than 1,148 s |
|---|---|---|
| 1 machine, two different ones | 1,148 s, 1,168 s | |
| 8 machines, two runs | 176 s, 172 s | 6.5, 6.7 |
| 8, one of them destroyed after about 35 s | 200 s | 5.7 |
| 8 machines, without the commit, one run | 206 s | 5.6 |

**So 8 machines reach 6 times, and with one destroyed they do not.** That leaves 7 for most of the run, and the loss takes 15 s to notice.
The longer training helped too, since the fixed costs are a smaller part of it. A third single machine, the slowest, was stopped unfinished after 1,240 s.

The single machines were faster than the eight, which counts against the ratio. In an 8-second trial of a GRU they made 102 and 95 steps a second, and the eight 57 to 94,
with a mean of 70; the one that was destroyed made 83. Over the storm the gap was nearer 14%: the eight were busy for about 1,310 s in all, their starts included.

All six runs ended with the same `model_version`. Without the commit, the machines began after 8 s, and ran out of work over the last 42 s. With it, those were 1 s and 14 s.

## Wrong guesses

- We took a placement that Ray cancels for a broken cluster. Ray goes on placing workers on a dead node until it notices, and then cancels them without naming it.
- We blamed a node for any worker that it lost while starting. When the test machine ran out of memory, one such loss failed a check on a cluster of one node.
- We expected to find the missing authentication on the nodes. Ray's own client refuses first, unless the site's environment turns it off too. Both are refusals.
- Ray Client once failed to start its server on the head, on a very busy machine. We did not find out why; the placer tries twice.

Not tried: Ray's mutual TLS, KubeRay, an autoscaler, and Ray on a machine with a real GPU. The tests give nodes pretended GPUs.
