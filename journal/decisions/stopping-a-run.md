# How can a candidate make progress under steady erasures, and hold none of them up?

## The problem

[The chaos test on Ray](members-that-tell.md#the-runs), seed 9503, hung at its first switch: the hospital on Ray never had its candidate ready. And on a site's own machine,
a stopped worker got five seconds to finish its step, for which an erasure could wait. Both came from one fact: the only way to stop a step was to end the worker, and a worker takes seconds to start.

Reading the code gave four ways in which a place on Ray was lost or wasted. We did not measure the share of each.

- Every erasure in a shard ended the candidate's worker there, even one that was still starting.
- Whenever the serving model had a job for every place, if only for a moment, all of the candidate's workers were ended.
- An idle worker held its place for 15 seconds, whoever waited for it.
- A candidate's run that got no job between two slices kept its worker, and no share counted that place.

## Stopping a run

The site sends `forget`, even in the middle of a step. A supervisor that sees input while a reply is owed kills its trainer, and answers as it does after any run. The worker is then used again.
The site's waits on a worker look at the stop every 20 ms, so nothing hangs up on a worker from another thread. A message that was cut in the middle still ends the worker.

A signal to the supervisor would be simpler, but reaches neither a worker behind `srun` nor one on Ray.

A start still outlasts the run that asked for it, now on Ray too. We had hoped to delete that. But a worker that is starting has no trainer to kill yet, and a new trainer may itself take seconds to import its libraries.

## Who keeps a place

The first two were weighed on paper.

| option | why not, or why |
|---|---|
| share workers between lineages of one learner | it does nothing for a candidate with other code |
| always reserve a place for the candidate | a cluster with one place would complete no erasure |
| keep the candidate's last worker, but stop its job whenever erasures have a job for every place | the slice is lost although the place is not handed over |
| **let that last worker train until the serving model is short of places** | meanwhile erasures have one place fewer |

The serving model is *short of places* if it has no worker, or its runs have waited two seconds with none of its own workers coming free. While its own come free, waiting for one is quicker than starting another.
Its idle workers leave one place to a candidate that has work. Runs that have no job between two slices are ended, and an audit ends its idle workers when it gives way.

On a cluster with one place, or with slow slices and an erasure open for every place, the candidate still waits for a lull.

## The runs

    tamsin-lab chaos --python PYTHON --ray --members shared --seed 9503 --sites 4 --hubs 3 --records 120k --shards 4 --slices 4 \
        --lease 1500ms --rate 200 --duration 60s --erasures 3 --storm 15 --patience 2m

The runs with 42 kinds name all but the two `probe-` faults in `--faults`, so that the seed deals the faults as it did when it first failed. These are all the runs that we made. They overlapped, in debug builds,
on a 32-core VM whose load average was 45 to 570. The last three began together.

| code | kinds of fault | time | erasures | `switch-then-recover` | `switch` | outcome |
|---|---|---|---|---|---|---|
| before | 42 | 240 s | 2,647 | | | **the switch hung** |
| only the trainer is killed, and starts go on; by mistake, no idle worker gave way | 42 | 753 s | 6,583 | 126 s | 76 s | nothing broken |
| and the last place is kept, but not its job | 42 | 678 s | 6,090 | 99 s | 79 s | nothing broken |
| before, again | 42 | 236 s | 2,740 | | | **the switch hung** |
| and the last worker trains on | 42 | 506 s | 4,929 | 33 s | 73 s | nothing broken |
| the same | all 44 | 546 s | 5,362 | 23 s | 59 s | nothing broken |

The two faults' times include the proposal, any recovery and the pause before the next fault. The switch alone may take 120 s.

**Our wrong guess** was that the kept place would matter most. The second row passed without it, because the learner that blends members with a base did not pass the new calls on.
So ending workers for every erasure was the main cause. The load differed between the rows, so the times do not show what the other rules gain.
