# How do a candidate and the serving model share one Ray cluster?

**Problem.** Each lineage counted the whole cluster as its own. A slow candidate took every place and reused it from slice to slice, so an erasure's worker waited in Ray's
queue until the candidate was abandoned. Ray has no priorities for actors.

**Overturned in part.** A candidate now keeps its last place [until the serving model is short of places](stopping-a-run.md#who-keeps-a-place).

| option | against |
|---|---|
| stop the candidate whenever an erasure is open | with a slow model one nearly always is, so the candidate would never finish |
| keep some places for erasures | they stand empty while a candidate trains, and a storm could use no more than those |
| count jobs against one capacity | two learners' workers differ in size |
| **count each job as a share of the cluster, and stop the candidate's jobs beyond what is left** | a stopped job loses its slice |

Only the last was built, in `unlearn/src/scheduler/cluster.rs`. Loads take half at most while a candidate has work, since records never stop arriving.

Shares can add up while the worker still has no place: small workers may be spread over every node where a large one would fit, and an audit uses the cluster too.
So the candidate leaves altogether once a serving worker has waited for 20 seconds, by when any idle worker has ended itself. The scheduler's side of that is tested;
a cluster that is really fragmented has not been tried.

## Installing a candidate

On another processor than the proposer's, a site found its installation of a learner by the sample's risks, to a part in a thousand. Trees give the same risks on 64 rows
whatever the features, so an installation for other features could be taken for the serving one, and every worker was then refused. An installation now records a digest of
the inputs that the features make of the sample, and must match in that too. If two still fit, the older is taken, so no later one displaces the learner that serves.
The price: a candidate with the same code and features, whose other weights move no risk of the sample by a part in a thousand, is taken for the older learner at such a hospital.

## A second reading: what the budget and the installation left out

**Audits.** An audit took half of the cluster, rounded up, and never gave way. With room for one worker, no erasure completed until the audit's shard was retrained from nothing. Two audits did the same
to any cluster. The cause is the one above: a user of the cluster counted on its own, outside the budget.

| option | against |
|---|---|
| round the half down | no audit on one GPU, and two audits still fill a cluster |
| leave whenever an erasure is open | with a slow model the audit would never finish |
| let the site's scheduler run the audit's jobs | the site would have a say in its own audit |
| **the site publishes `places_for_erasures`, and each audit keeps out of them** | a site can delay its audit, though not sway it |

The number is the serving lineage's jobs while it replays an erasure. Two audits may each fit and together not, so it becomes the whole cluster once a worker has waited 20 seconds, as for a candidate.
A shard that gives way keeps its last state, and trains the lost slice again.

**A twin.** The same code with another data file, which the sample does not bring into play, has the same identity and label. Installing it replaced the serving learner's command, so the site would have gone on
from the old checkpoints with the new data. Nothing that Tamsin pins tells the two apart, so `learner install` now refuses another command for the same pinned bits, and says what to do.
