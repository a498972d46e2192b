# The chaos runs of 0.1

These runs tested [the guarantees](../../docs/guarantees.md) as release 0.1 made them, with the twelve kinds of fault that
`tamsin chaos` then had. `curvature` is the learner that is now called `ridge`.

All with three hubs, TLS and 5-second leases. No run on this page broke a promise. Shorter runs did: four times a
certificate named a checkpoint too many, and once a restored site answered from its backup. No prediction was tainted.
[Judging from outside](../decisions/judging-from-outside.md#what-it-found) has the fixes up to a9b57a8. One of the certificates came from
a9b57a8 itself, in one of eight runs [on two cores](two-cores.md): an emptied site named the empty checkpoint as retired.
That is fixed in 2f7b3d0. Since then, [each checkpoint lists whom it saw](../decisions/checkpoints-that-know-whom-they-saw.md).

## The release: 2f7b3d0

| where | hospitals, records | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|
| 44 virtual machines, 40 ms apart | 40, 12M | 220 s | 14, two of them power losses everywhere | 7,720 | 788,125 | 0 |
| one 32-core VM, busy with other work | 40, 12M | 180 s | 18 | 24,407 | 682,809 | 0 |

On separate machines 71,264 predictions failed, the outages of the whole network included, and none when one hub lost power.
On one machine 4,329 failed, 340 of them around pauses of the leading hub.

## A longer check, one fix earlier: a9b57a8

| where | hospitals, records | learner | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|---|
| 44 virtual machines, 40 ms apart, two cores a hospital | 40, 12M | `curvature` | 5.5 min | 39 | 24,758 | 1,185,206 | 0 |
| one 32-core VM, busy with other work | 40, 12M | `curvature` | 4 min | 25 | 33,685 | 946,293 | 0 |
| the same | 10, 1M | `mlp`, 20 x 10 | 4 min | 27 | 5,134 | 310,999 | 0 |

Each run put all fifteen promises to the test. On the same commit, `tamsin simulate --seeds 100000` kept every promise
through 2.8M faults. After each run at 40 hospitals, two things that a client cannot see were checked too:

- `tamsin audit` retrained every shard of all 40 sites from nothing, and every bit agreed.
- Every node's folder and log was searched for 40 bytes of measurements from each stay of the first load. None of the
  erased stays was found (31,323 on separate machines, 41,947 on one), and all of the others were, at their own sites.
  The hubs had none, and no patient id was anywhere.

What the faults cost on separate machines, where 3,300 predictions a second were sent and the longest erasure took 23.6 s:

| faults | predictions failed |
|---|---|
| a hub destroyed, and replaced 40 s later | 0 of 306,434 |
| power loss at each hub in turn, 12 s apart | 910 of 117,525 |
| power loss everywhere (twice), at all hubs and at all hospitals, and all hubs cut off one way, within a minute | 38% |
| 30 power losses, pauses and one-way partitions, each a second after the last | 3.5% |

**Losing one hub should refuse no prediction, and once it did.** The leader lost power 8 s after another hub had come
back. The takeover took 3.7 s, and all 40 sites refused for up to 0.4 s until they had new leases. A longer lease
leaves more margin, and makes erasures wait longer for a silent site.

## Earlier runs

| where | commit | hospitals, records | learner | time | faults | erasures | requests |
|---|---|---|---|---|---|---|---|
| 44 virtual machines, 40 ms apart | e548efc | 40, 12M | `curvature` | 17 min | 219 | 35,276 | 3,629,276 |
| one 32-core VM, busy with other work | ee3df33 | 40, 12M | `curvature` | 3 min | 17 | 24,310 | 670,916 |
| the same | f707757 | 10, 1M | `mlp`, 20 x 10 | 4 min | 26 | 4,428 | 307,371 |
| the same | 7c98b4c | 40, 12M | `curvature` | 4 min | 25 | 33,653 | 944,071 |
| 44 virtual machines, with disks slowed for the last 29 power losses | 7c98b4c | 40, 12M | `curvature` | 8 min | 65 | 35,425 | 1,722,921 |

The rest is of the first two runs. On separate machines, each hospital had one core and each hub four; the client's machine had no added delay. The faults
were real power losses that dropped unsynced writes (on one node, on all hubs, on all hospitals and on everything),
pauses, partitions (nearly all one-way), clock jumps of up to four days, and a hub destroyed and replaced. In the fourth
and fifth rows below, each began about a second after the last was undone. 3,300 predictions a second were sent.

| faults | predictions failed | erasure complete, median | longest |
|---|---|---|---|
| power loss at each hub in turn | 0 of 119,516 | 0.5 s | 4.9 s |
| each hub paused in turn | 0 of 104,252 | 0.4 s | 4.8 s |
| a hub destroyed, and replaced 45 s later | 0 of 192,560 | 0.4 s | 4.6 s |
| 50 partitions and clock jumps | 0.6% | 0.5 s | 11.6 s |
| 158 power losses, pauses and partitions, in three mixes | 1.0%, 2.9%, 1.2% | 3.0, 2.9, 1.2 s | 16.1 s |
| power loss everywhere, at all hubs or at all hospitals, four times in a minute | 32% | 1.6 s | 15.6 s |

The failures include those at the site that was down. A wait runs from the first send until the client knew, retries included.

So in that run, losing one hub refused no prediction and kept erasures just under 5 s. **Faults that strike hubs within seconds of
each other do refuse predictions,** although only one hub is down at a time: over the whole run, 3.5% of the predictions sent
around a hub's power loss failed.

On one machine at 40 hospitals, with each kind of fault once or twice, and counting only sites that were up:

| fault | predictions failed | erasure complete, median | longest |
|---|---|---|---|
| leading hub killed | 1 of 37,054 | 0.5 s | 5.4 s |
| leading hub paused | 0 of 72,134 | 0.1 s | 1.6 s |
| hub wiped | 5 of 10,399 | 0.5 s | 5.3 s |
| hub restored | 3 of 54,317 | 0.2 s | 4.9 s |
| two hubs paused | 0 of 15,560 | 2.1 s | 3.9 s |
| site killed | 0 of 27,503 | 0.5 s | 4.8 s |
| site and leading hub killed | 0 of 79,818 | 2.3 s | 7.5 s |
| site paused | 0 of 54,681 | 1.6 s | 22.6 s |
| site restored | 0 of 60,756 | 1.1 s | 7.7 s |
| site wiped | 0 of 40,077 | 0.3 s | 9.6 s |
| checkpoints damaged | 5 of 31,825 | 2.9 s | 7.9 s |
| everything killed | all, while it lasted | 17.8 s | 22.0 s |

Faults lasted up to 10 s and followed each other closely, so a row can bear the cost of the next fault: the
pause with the 22.6 s wait came just before everything was killed.
