# A quick replay is handed over

**The problem.** A storm takes every member out at once. If the members [are worth over a point](what-members-are-worth.md), sites refuse predictions until enough are back, even if that takes one second.

**This comparison is not finished.** The handover has not been measured at full size, or with a replay that is quick enough for it.

## Two designs

| | the handover | the rival: predictions wait |
|---|---|---|
| during the replay | the old member answers | each prediction waits for up to two seconds |
| the fence | comes after the replay, or after two seconds | comes at once |
| the purge | does not wait | does not wait |
| where | the holder's pacing, one message, and the installer | twenty lines in the route |

The rival is the commit "Have predictions wait up to two seconds for missing members".

We first meant to reuse [serving while retraining](serving-while-retraining.md) with a time of two seconds. But a reprieve puts off the purge, and is recorded in the ledger. The base shows a simpler way: the holder makes no offer until it is ready, and the old version simply stays.
Three further rules were needed.

- **Members travel apart from their version.** So a site would install the new version, lack its members, and refuse for as long as they travel. The leader therefore says how much of the two seconds is left, and the site may keep the old version for that long. A holder could not state that time, since its offer may be replaced before it is published.
- **A run that a second erasure taints begins again** during a handover. Otherwise it would finish for the sake of the first erasure, and could never serve.
- **Nothing waits** if the site would answer without the members, if the learner is failing, or if the replay is expected to take over ten seconds.

## Measurements

The rival ran `tamsin-lab bench --hubs 3 --scenarios storm --learner trees --sign rhythm` six times, in a release build on an idle 32-core AMD EPYC VM.

| storm, p99 | fenced, p99 | a prediction, p99 | unanswered | AUROC lost |
|---|---|---|---|---|
| 1.7 to 2.0 s | 0.5 to 0.7 s | **1.0 to 1.3 s** | 0 in five runs, and 1 in one | 0.2 at most, in one or two samples a run |

So it ends nearly all refusals, and misses the goal of 25 ms for a prediction by forty times. That is why we removed it. Three of those runs were meant to be of the handover, but the two builds shared a folder, and the second compiled nothing.
With `--learner mlp --interaction 0.75`, the load took 24 to 31 s, and we had allowed the whole run only 50 s.

The handover ran only in a debug build on a busy machine, with `mlp` at 4 hospitals, 400,000 records, a storm of 200 and 500 predictions a second. A replay took 4 to 7 s there, so this shows the limit and not a handover that succeeds.

| three runs each, in turn | fenced, p99 | unanswered | AUROC lost |
|---|---|---|---|
| before | 0.25 to 0.31 s | 3,269, 3,452, 2,814 | 0.2 at most |
| with the handover | 2.10 to 2.16 s | 2,132, 965, 2,570 | 0.3 at most |

## The simulator

It runs the holder's rule, and demands that only a subtraction keeps a batch of erasures unanswered for over two seconds. A planted bug that starts the time again with each erasure fails 11 of 300 seeds. The installer's part has only unit tests.

The first check knew a replay by its being a long job, and failed one seed of 300. We did not trace that seed. We saw two ways to such a failure, and mended both: a large subtraction is a long job too, and the 200 ms for a very short replay counted from when a batch was taken and not from when it came.

## What is left

- The default `mlp` draws 1.2M records at each hospital, which is about 2.5 s of one core. We expect it to miss the handover until it trains faster.
- The holder counts from when the erasure reaches it, which is one message after its acceptance.
- The benchmark scores the model once a second, which is too seldom for the worst moment of a storm of two seconds.
