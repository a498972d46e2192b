# Chaos runs before 0.2.0

These runs stood in docs/guarantees.md until 0.2.0, and are kept here as they were written. "0.2" means the work between 0.1.0 and 9c4fe45.

## Results

[The check of the promises](../reviews/checking-the-promises.md) has later runs, with faults that these lack and that did break promises.

These runs are of **0.2**, at the commit "Make a version after a switch even if the new spec trains the same members", on one 32-core VM that was busy with
other work. The small ones start with 60k records, and have 1.5-second leases and `epochs=200`. The time includes loading and the twin. These are all
the runs of that commit; [the journal](a-restart-as-the-oracle.md#the-runs) has earlier ones.

| hospitals | hubs | ids | learner | kinds of fault | seed | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 3 | linked | `ridge` | all 37 | 9401 | 221 s | 37 | 2,414 | 102,983 | 0 |
| 4 | 3 | linked | `mlp` over the base | all 37 | 9402 | 243 s | 37 | 2,595 | 117,279 | 0 |
| 4 | 3 | shared | `mlp` alone | all 37 | 9403 | 246 s | 37 | 2,750 | 122,986 | 0 |
| 4 | 1 | shared | `mlp` over the base | all 33 for one hub | 9404 | 191 s | 33 | 2,321 | 102,679 | 0 |
| 4 | 3 | shared | `mlp` over the base | the operator's 15 | 9405 | 196 s | 12 | 2,267 | 102,875 | 0 |
| 40, with 2M records | 3 | linked | `ridge` | 7, one of which loses the ledger | 9406 | 93 s | 7 | 10,528 | 294,551 | 0 |
| 40, with 2M records | 3 | linked | `ridge` | `kill-leader` | 9407 | 74 s | 7 | 8,256 | 206,406 | 0 |

Seeds 5,000,000 to 5,049,999 of the simulator all pass. One of them once found [a damaged label that a certificate did not name](../decisions/a-label-at-both-ends.md).

**Not judged by these runs:** the scoring of candidates, lying nodes, network partitions, power losses and bytes on disks.
With the built-in learners, stale members are looked for only at the restarts above and at the end. These runs did not compare `purged_at` across the loss of a ledger, as the judge now does.

These are the last runs [with a Python learner](../decisions/members-that-tell.md) of each kind, in a debug build on a 32-core VM that was overloaded with other work. They have 4 hospitals, 3 hubs and 120k records.
Ten runs before them failed, which led to fixes. The journal has every run, [before](../decisions/members-that-tell.md#the-runs) and [after](../decisions/stopping-a-run.md#the-runs) the last fix.
Only the two runs of seed 9503 have that fix.

| members | kinds of fault | seed | time | erasures | requests | `forgotten` checked | violations |
|---|---|---|---|---|---|---|---|
| shared, with linked ids | all 39 | 9501 | 530 s | 5,023 | 247,209 | 394,476 | 0 |
| at home | all 39 | 9502 | 552 s | 5,047 | 256,646 | 379,225 | 0 |
| shared, one hospital on Ray | all 44 | 9503 | 546 s | 5,362 | 275,890 | 531,592 | 0 |
| the same | the 42 with which this seed once failed | 9503 | 506 s | 4,929 | 253,711 | 326,879 | 0 |
| the same | the 39 that make no switch | 9504 | 402 s | 4,156 | 185,176 | 205,940 | 0 |

The next runs are of **release 0.1** (2f7b3d0), with three hubs, TLS and 5-second leases, and broke no promise. They had none of the
faults that were added since, with which [the same test finds bugs that 0.1 had](../decisions/chaos-with-an-operator.md).

| where | hospitals, records | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|
| 44 virtual machines, 40 ms apart | 40, 12M | 220 s | 14, two of them power losses everywhere | 7,720 | 788,125 | 0 |
| one 32-core VM, busy with other work | 40, 12M | 180 s | 18 | 24,407 | 682,809 | 0 |

Losing one hub usually refused no prediction, and kept erasures under about 5 s. **Faults that strike hubs within seconds of each
other did refuse predictions,** although only one hub was down at a time. A longer lease leaves more margin, and makes erasures wait
longer for a silent site. [The journal](chaos-runs-of-0.1.md) has every run, and what each kind of fault cost.
A change of leader takes longer with more patients: [about 20 s at 400 hospitals with 120M records](benchmarks-of-earlier-releases.md#02).
