# A quick replay is handed over

**The problem.** A storm takes every member out at once. If the members [are worth over a point](what-members-are-worth.md), sites refuse predictions until enough are back, even if that takes one second.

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

It runs the holder's rule, and demands that only a subtraction keeps a batch of erasures unanswered for over two seconds. A planted bug that starts the time again with each erasure failed 11 of 300 seeds, and fails 25 under today's check. The installer's part has only unit tests.

### The seed that had not been traced

The first check knew a replay by its being a long job, and failed one seed of 300. It was changed to ask the scheduler whether it is subtracting, and nobody had looked at the seed.

We put the first check back and ran seeds 20000 to 20299. It fails exactly one, 20094. There a hospital's oldest batch had waited 2,039 ms, and its only job was a long one.
The learner's own calls show that this job had subtracted nine stays and had yet to store the result. No replay was running. So the first check was wrong, since a subtraction of over four patients is a long job too.

The trace showed two more things.

- **A subtraction can carry a handover past its limit.** A later batch may be taken just before the two seconds end, and no offer is made in the middle of a subtraction. In that seed the simulator had drawn 700 ms for it. The alternative is an offer without those shards of the base, which would cost more than the wait. The manual now says so.
- **The check could miss a late offer.** It looked only when the scheduler stepped, and a step that came too late answered the batch first. It now also demands that the scheduler's alarm is set within the limit.

## On real processes

The tests in `crates/tamsin/tests/federation/handover.rs` send storms while two hospitals predict without a pause, with `trees` and with shared `mlp` members. They need no fast machine.
No prediction may be refused within two seconds of the storm's start, none that begins after the fence may come from a checkpoint that served before, and one storm must refuse nothing at all.
The program of 0718e156 fails both, with refusals 87 and 154 ms into the storm.
The test of the trees first relied on a score of a few patients, which once found them worth under a point and failed the checks. Its members now have no score.

## At full size

These are `tamsin-lab bench --hubs 3 --scenarios storm`, with 40 hospitals and 12M records on one idle 32-core AMD EPYC VM. 0718e156 and 7f6deedc ran in turn, three times each. The second also has [a faster replay](a-faster-replay.md) and all other changes between the two.

| learner | commit | storm, s | fenced, s | refused | a prediction, p99, ms |
|---|---|---|---|---|---|
| `trees`, `--sign rhythm` | before | 2.20, 1.83, 1.76 | 0.64, 0.67, 0.68 | 3,868, 2,850, 2,722 | 37, 61, 53 |
| | after | 1.91, 1.81, 1.79 | 1.91, 1.81, 1.79 | **0, 0, 0** | 24, 22, 18 |
| `mlp`, `--interaction 0.75` | before | 25.0, 17.8, 29.7 | 0.82, 0.59, 0.75 | 35,720, 28,001, 28,308 | 30, 9, 10 |
| | after | 14.1, 13.5, 13.9 | 2.33, 2.32, 2.28 | 19,214, 19,180, 17,263 | 10, 14, 19 |
| `mlp` in 20 x 50 | before | 4.95, 5.10, 5.02 | 2.77, 1.67, 1.17 | 0, 0, 0 | 82, 330, 311 |
| | after | 4.61, 4.53, 4.60 | 1.30, 1.77, 1.41 | 0, 0, 0 | 210, 443, 362 |

**The trees meet their aim,** and pay for it with a fence that comes 1.1 s later. They have only 0.1 to 0.2 s to spare while 40 hospitals share 32 cores.
**Both layouts of `mlp` miss theirs,** which was 1.5 s with none refused and a p99 of 25 ms. The default one now waits two seconds for its fence in vain. In 20 x 50, predictions were slower in each pair of runs, and we have not found why.

Our limit of 80 s ended the three earlier runs of the default `mlp` after their storms, so their figures are from the summary line and count every unanswered prediction. No run that finished broke a promise.

## What is left

- The default `mlp` took over 400 core-seconds in that storm, loads included, which is far more than 40 single replays need. We have not traced that. Its threads that spin for each other on a crowded machine are a suspect.
- Neither the regional network nor one erasure with trees has been timed at full size.
- The holder counts from when the erasure reaches it, which is one message after its acceptance.
- The benchmark scores the model once a second, which is too seldom for the worst moment of a storm of two seconds.

**Since then,** [a reprieve has replaced this mechanism](one-handover.md).
