# How can a member serve after its patient is erased, without a false fence?

A nonlinear model stays within a point of pooled training only in large shards. A hospital gets 65 erasures a day, so a large shard that retrains slowly is always tainted.
Under the strict rule, the forecast for a model of three core-days in 4 shards has a member serving 0% of the time, and a storm takes every member of any layout.
So the hospitals may now [let a member serve until it is replaced](../../docs/guides/serve-while-retraining.md). The danger is a `fenced` that is not true.

## Where the rule lives

| option | why not, or why |
|---|---|
| Two fences, one for the base and one for the members | Every rule, entry and proof about fences would exist twice |
| The leader holds erasures back until a holder's run begins | The base would wait too, and a holder would go on taking the patient's records |
| Rounds: a site takes in all its waiting erasures, retrains, and takes the next lot | With fewer cores than shards, a late run would train on people who had asked before it began |
| **An offer says how far it is clean, and that is less than it has taken in** | Chosen. `clean_through` keeps its meaning, so the fence, the watermark, the entries and the certificate's checks did not change by a line |

None of the first three was built. The ledger has no new kind of event: reprieves follow from the erasures and the plan.

A slot is clean through one log index, so a hospital's erasures are fenced in order. One whose own shard was quick waits for an earlier one's. That lengthens the median wait, and not the longest.

The engine never sees a log index. It names the patients whom its members and runs have seen, and the session looks up each one's index in what this leader told it. If one is missing, it sends no offer.
So a restart, a backup or a new leader can only shorten a reprieve, unless the ledger still has it.

A run counts as well as a member. Otherwise an erasure would be fenced while only a run had seen its patient, that run could never serve, and under a steady stream no member would ever return.

## The time limit

The first idea was to end each reprieve one lease early. With the default lease, a duration of 30 s would then have been no time at all. Instead, no lease is granted past the limit, which needs nothing from any holder.
Ending early only keeps those leases from running out. Each reprieve has its own timer on the leader's steady clock. One offset between the two clocks would have been simpler, but a single jump of the wall clock would have ended every later reprieve.

## What was not obvious

- **A restart looked like an unreachable holder.** Emptying a slot used to clear it, which fences, and so disqualifies the member for good. A restart of six seconds would have cost a hospital its members for a whole run.
  The slot is still emptied at once, but is cleared only after one lease of silence. The fence had to wait that long for the holder's own lease anyway.
- **Every replacement raises the watermark,** and a site installs such a version at once, with the members that it has. That is never the new one. So under this rule a site goes on with the old version until the new member has arrived, for ten seconds or half a lease at most.
- **A resumed run reads the earlier slices again.** A patient who left the index just then was in the checkpoint but not in the run, and no audit could have repeated it. Runs now read by their checkpoint's label.
- **Charts in drafts** get the time of the erasure that caused the draft. Otherwise each draft would cost a hospital with one shard its member for two runs. A chart that is erased later gets no new time, since a backup could then bring back a member that the first fence had ended.
- **A lost ledger may have fenced anyone,** so a halt ends all reprieves.
- **An audit needs no rest.** Each checkpoint's label says whom to retrain on, and the ledger says which erased patients that may include. Eight audits in a row passed at a site that got four erasures a second.
  A correction still defeats it until the next run, since superseded records are wiped.

## What it gained

All of this ran on a shared 32-core machine with a load average of 80 to 200, so its times in seconds mean little.

**Accuracy in a storm,** by [the benchmark](../../docs/reference/bench.md#the-command-for-each-figure) with one hub: 40 hospitals, 12M records, 3,000 predictions a second and 5,000 erasures, with `mlp` in one shard at a weight of 1.

| rule | seed | AUROC before | lost at the worst sample | samples | least share of the members behind any prediction | refused |
|---|---|---|---|---|---|---|
| strict | 1 | 96.6 | 8.72 | 11 | 0% | 0 |
| 1 h | 1 | 96.6 | 0.11 | 2 | 100% | 0 |
| 1 h | 2 | 94.2 | 0.00 | 5 | 100% | 0 |
| 1 h | 3 | 94.8 | 0.21 | 4 | 100% | 0 |

The samples are few, so the share of members, which covers 300,000 predictions, is the stronger evidence. Seed 1 has only two because the benchmark then began to sample at the first fence, which now comes near the end.
Seed 2 ended 0.13 below its start, so retraining alone moves the score about as much as these losses.

**A model of three core-days a hospital,** with `scripts/slow-storm.py`. The processes are real, the learner sleeps, and an hour lasts 5 s. Each hospital has 16 threads, 1,950 patients, 10 slices a shard,
and its share of 2,000 requests a day and of a storm of 5,000, over three days. Each line is one run.

| rule | hospitals x shards | erasures | predictions with every member | refused | complete: median, longest | purged: median |
|---|---|---|---|---|---|---|
| strict | 3 x 4 | 825 | 0.2% of 5,093 | 0 | 20.5 h, 36.2 h | 0.1 h |
| 48 h | 10 x 4 | 2,750 | all 4,851 | 0 | 30.9 h, 36.4 h | 18.9 h |
| 48 h | 3 x 20 | 825 | all 5,013 | 0 | 5.7 h, 8.4 h | 3.4 h |

Fencing in order is what takes the median from 20 to 31 hours. A first try completed only in 93 h, with members serving 86% of the time. Its learner also slept on the sample with which a site checks its worker
after each step, so every run took over twice as long as meant. That showed the limit at work: no fence came later than 38.5 h, which is four fifths of the duration.

## What caught mistakes

The simulator's 2,000 seeds passed at once, which proved less than it seemed. A counter showed that the new check of contributions had never seen a patient, because it read them in the wrong form.
Planted, `offer-hides-a-reprieve` fails 895 of those seeds, and `takeover-restarts-a-reprieve` only 3.

## A longer lease moved the limit under a new leader

Simulator seed 700010966 found it. An erasure had 12 s, the lease was then lengthened from 5 s to 30 s, and another hub took the lead. A limit is never shorter than it takes to stop a member, which is one lease and 11 s.
The first leader had worked that out at the acceptance. Its successor used the new lease, and granted 30 s where 8 were left. The erasure was not called fenced early, but the member could serve for longer than was approved.

The ledger now keeps the lease's lengths with each reprieve, so every leader finds the same limit or an earlier one.
