# How can a client tell whom a serving member has seen?

## The problem

No chaos run had a Python learner, members that stay at home, or Ray. And the judge found a stale member only by
[restarting a site](../measurements/a-restart-as-the-oracle.md), at a few moments of each run. With `mlp`, [one patient moves a risk less than the noise](judging-from-outside.md).
But a Python learner can be written to be indiscreet.

## Options

The first three were weighed on paper.

| option | why not, or why |
|---|---|
| A few special patients, with erasures of their own | The storms, links and operator's erasures would go unchecked, and so would the sites that take no new records. |
| Call a risk above some threshold "seen" | The base is mixed in, and the members' share falls with their records. At a newcomer it is about 0.0001. |
| Read the driver `other patterns` | That is the system's own account of its members. |
| **Mark every patient, and compare the bits of two nearly equal stays** | No threshold, and every erasure of the run can be checked. |

[The telltale](../../tools/chaos/learners/telltale.py) remembers a number that a patient's age and chloride spell. It gives that number a high risk, but only if the base excess
is above zero. A *probe* asks, in one batch, about two stays whose base excess is 0 and 1e-30. The base rounds that away, so the two risks differ exactly if a member
that saw the patient had a vote.

- `forgotten`: no probe that starts after `fenced` reveals the patient, or an id that the erasure covers.
- `remembered` is the control. Before the load and after the healing, a site reveals a held patient exactly if it serves a holder's members. So members that
  stay at home must also reveal nothing elsewhere. And some member must have known a held patient under load.

Each site is probed 8 times a second, about up to 60 patients: the 20 erased last, and a sample of the others. The first 4,096 enrolled patients have a marker, and the arrivals among the first 12,288 new ids.
What the base has seen is not revealed. Only the second hospital uses Ray, and its twin trains without.

## Can it fail?

Each cell is one run with the flags of the short test of that kind.

| planted bug | members | without the `probe-` fault | with it |
|---|---|---|---|
| `stale-members`: a site keeps the members of a hospital that the version dropped | shared | `one-function` broken 26 times, **`forgotten` never** | `forgotten` 13 times, `one-function` 31 |
| `stale-own-members`: a site keeps its tainted members until their successors come | at home | `forgotten` 5 times, and nothing else | `forgotten` 8 times, and nothing else |

**Our wrong guess** was that steady probing would do. Under a stream of erasures, most members are already dropped when the next erasure or fault comes, and so cannot go stale.
`probe-without-holder` and `probe-mid-replay` therefore stop the writes until every member is in service, and only then erase.

## What it found

**Overturned in part.** The five seconds are gone, and seed 9503 passes: see [stopping a run](stopping-a-run.md).

**Erasures kept a Python candidate from ever becoming ready.** Each erasure in a shard killed the candidate's worker there, even one that was still starting and held no record.
Erasures came faster than a worker starts, so `tamsin model switch --wait` did not return. A start now goes on without the run that asked for it. That alone was not enough, so a worker
also gets five seconds to finish a step that is no longer wanted, and is then used again. An erasure can wait that long for it.

**That is not fixed on Ray.** There a stopped worker must give up its place at once, since [erasures come first](../../docs/guides/ray.md#what-a-worker-takes). The runs' cluster has four places for four shards,
so the serving model's erasures often take them all. We have not told those two causes apart. On any hardware, a shard that is erased from much more often than it can be trained is never ready.

**Batches were buried under other batches.** A thread that waits in a parallel iterator takes up other requests meanwhile. With members at home, a batch then kept its version for
as long as more batches came, and its site could sign no roster: one refused every certificate for about two minutes. We inferred this from the record, in which probes went unanswered for 40 s.
A batch now waits for threads of its own.

The first trial with members at home also aborted a site by a stack overflow, which [was fixed separately](served-as-trained.md).

## The runs

All have 4 hospitals and 120k records, 4 x 4 shards, 1.5-second leases and 200 predictions a second. They ran side by side in a debug build, on a 32-core VM whose load average was 70 to 320 from other
work. Workers are niced, so they got little of it. The long runs have 3 hubs and `--erasures 3 --storm 15 --patience 2m`; the short ones have one hub and `--erasures 8 --storm 40`.
"Knew" is how often members revealed a held patient under load.

| code | members | kinds of fault | seed | time | erasures | requests | knew | outcome |
|---|---|---|---|---|---|---|---|---|
| first trials | shared | 5, short | 1 | 75 s | 702 | 13,795 | 66% | nothing broken |
| | at home | 5, short | 2 | 45 s | 533 | 9,318 | 40% | **a site aborted** |
| | shared, on Ray | 2, short | 3 | 75 s | 582 | 10,582 | 30% | nothing broken |
| before our fixes | shared, ids linked | all 39 | 9501 | 159 s | 1,758 | 52,314 | 33% | **the switch hung** |
| | at home | all 39 | 9502 | 239 s | 2,535 | 79,843 | 21% | **the switch hung** |
| | shared, on Ray | all 42 | 9503 | 266 s | 2,906 | 100,757 | 37% | **the switch hung** |
| | shared | 5, short | 9 | 79 s | | | | nothing broken |
| | at home | 5, short | 10 | 238 s | | | | **`certified` broken 8 times,** by refusals |
| a start goes on | shared, ids linked | all 39 | 9501 | 151 s | 1,713 | 51,913 | 31% | **the switch hung** |
| | at home | all 39 | 9502 | 588 s | | | | interrupted for the next fixes at fault 29, and not judged |
| | shared, on Ray | all 42 | 9503 | 282 s | 3,096 | 108,508 | 34% | **the switch hung** |
| and a step may finish | shared, ids linked | all 39 | 9501 | 530 s | 5,023 | 247,209 | 41% | nothing broken |
| | at home | all 39 | 9502 | 265 s | | | | interrupted for the next fix at fault 13, and not judged |
| and no batch is buried | at home | 5, short | 10 | 87 s | 840 | 16,037 | 39% | nothing broken |
| | at home | all 39 | 9502 | 552 s | 5,047 | 256,646 | 34% | nothing broken |
| | shared, on Ray | all 42 | 9503 | 250 s | 2,786 | 91,221 | 50% | **the switch hung** |
| | shared, on Ray | 39: none that switches | 9504 | 402 s | 4,156 | 185,176 | 34% | nothing broken |

A hung switch breaks `recovers`, and ends its run. The last run was added to reach the other faults on Ray, and does not replace the one above it. No judged run broke `forgotten` or `remembered`.
The two `probe-` faults came after all these runs, so the same seed now deals the faults in another order. The machine's load varied from run to run, and may have had a part in a pass.
The three short tests, with those faults and all three fixes, then ran once side by side and passed.

## A changed test, read again

`tests/test_ray.py` now expects a core limit of 1 byte, where it expected 0. That is as strict for files: the kernel writes no dump under a limit of less than a page, and in a trial neither limit left one.
It is stricter for a piped collector, which ignores a limit of 0 and is not started under a limit of 1. We read that in the kernel's source, and did not try it.
`tests/test_workers.py` checks the filter. No test, old or new, checks that a worker is not dumpable.
