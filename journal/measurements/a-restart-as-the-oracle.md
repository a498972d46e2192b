# A restart as the oracle

## The problem

The judge used to compare one version's answers across hospitals. Since each hospital weighs the members in its own way, it compares a
site only with itself. A site that served stale members under a new version's name would then pass, provided that it was right again by the
final comparison with the twin. That is the very failure that `fenced` forbids. A reviewer who had written none of the system set the documents' promises
beside what the judge checks, and found this gap and two smaller ones.

## Options

The first three were weighed on paper.

| option | why not, or why |
|---|---|
| An answer must change when the version does | Under load some other contribution has always changed too, so the answer changes anyway. |
| The judge combines the members itself | Clients never see them, and it would use the code under test. |
| A twin for each sampled version | It must know whose erasures each contribution had applied, and cannot be stopped in mid-replay. |
| **Stop the writes, and restart a site** | The version stands still and the site has nothing left to be stale with. The judge needs no new rule. |

`recompute-without-holder` does that on a version that goes without a dead holder. `recompute-mid-replay` kills the holder just after it has fenced, so that
the version has its new base and lacks its tainted members. The fault fails unless the same version answers all 16 questions on both sides of the restart.

The smaller gaps: no run asked for a change with too few approvals, which `too-few-approve` now does, twice and across a crash of every node.
And a site that could not open an honest hospital's members after a key change was seen only if that lasted to the end. Any `left_out` now breaks `one-function`.

## Can they fail?

One run each, of 4 hospitals with one hub, in a release build on a busy 32-core VM.

| planted bug | with the new check | with `kill-site`, `pause-site` and `kill-leader` |
|---|---|---|
| A site keeps the members of a hospital that the version dropped | `one-function` broken 109 times | nothing, not even `twin` |
| A site keeps tainted members until their successors come | `one-function` broken 146 times | nothing, not even `twin` |
| A site keeps a sender key that was replaced | `one-function` broken 50 times, and `twin` | not run |
| One approval fewer is enough | `in-force` broken 7 times | not run |

The first is kept as `stale-members` in `scripts/planted-bugs.toml`.

**Our wrong guess.** The second bug survived the first form of `recompute-mid-replay`, which stopped the writes after the fence. In all five tries the version
lacked the holder altogether, presumably because it still owed some client's erasure. With the writes stopped first, 8 of 9 versions were in mid-replay.
That needs members that are slow enough: these had `epochs=200`.

## The scripts that replaced the pinned seeds

The same reviewer put back each of the five bugs for which [nine seeds had been pinned](../bugs/a-loss-is-saved-when-seen.md). Each failed exactly one of the scripts, and none failed
its old seeds. The new condition in `World::unfinished` can only turn a pass into `Stuck` or judge it later, and `conclude` excuses less than it did. So they are stricter than what they replace.
No script covers that new condition itself.

## The runs

[guarantees.md](chaos-runs-before-0.2.0.md#results) has those of the last commit, and what they do not judge. These came before it, on the same machine and with the same settings. The first two are of
"Have the chaos test catch stale members, unopened members and a change that too few approved", and the rest of "Say how a restart shows stale members".
Two short runs of the new faults alone, while they were being written, broke nothing either.

| hospitals | hubs | ids | learner | kinds of fault | seed | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 3 | linked | `ridge` | all 37 | 9201 | 260 s | 37 | 2,707 | 125,292 | 0 |
| 4 | 3 | shared | `mlp` over the base | all 37 | 9202 | 279 s | 37 | 2,975 | 141,446 | 0 |
| 4 | 3 | linked | `ridge` | all 37 | 9301 | 228 s | 37 | 2,499 | 105,702 | 0 |
| 4 | 3 | linked | `mlp` over the base | all 37 | 9302 | 248 s | 37 | 2,566 | 124,799 | 0 |
| 4 | 3 | shared | `mlp` alone | all 37 | 9303 | 259 s | 37 | 2,728 | 125,158 | 0 |
| 4 | 1 | shared | `mlp` over the base | all 33 for one hub | 9304 | 175 s | 33 | 2,172 | 91,866 | 0 |
| 5 | 3 | shared | `mlp` over the base | the operator's 15 | 9305 | 215 s | 16 | 2,401 | 111,941 | 0 |
| 4 | 1 | linked | `ridge` | the operator's 15 | 9306 | 193 s | 19 | 2,435 | 103,507 | 0 |

The members were slow enough to tell a purge from a completion: with seed 9402, clients saw 975 of 2,595 erasures purged and not yet complete.
With seed 9406, `kill-leader` was charged with 27% of its predictions, but it struck 2.4 s after `kill-all` had ended. Seed 9407 was run to tell the two apart:
seven leaders were killed, and none of 147,129 predictions failed.

## What the simulator found

Of seeds 5,000,000 to 5,049,999, two failed. After the fix below, the same sweep left only the second.

**5027029: a switch made no version.** The hub asks whether anything has changed by comparing covers, and a cover does not name its model spec. The new spec trained
the same members, so the old version served for good. Real signatures differ with the spec, and would have hidden this; the simulator's are all zeros.
The hub now compares the spec too, and a script in `relay.rs` fails without that.

**5013356: "did not retire a checkpoint that saw".** *[Since fixed](../decisions/a-label-at-both-ends.md), and the guarantee has no such exception now.* A site restarted with a checkpoint whose label was damaged, so it could not know whom that had seen.
It trained the same bytes again in memory and moved on. Then a patient in them was erased. The file was deleted, but the certificate does not name it. The oracle means to
excuse an earlier run's damaged file, but it tells files apart by digest, and took this one for the new run's own. So the system broke the guarantee as it was
written, which now states this exception. The damaged label is inferred, not seen in the trace. We have not changed the oracle. A better one would excuse only files whose
labels fail their check; today's also excuses intact files after a disk was merely full.

## The check before this one

It came before sealing, approvals and the base.

| hospitals | ids | learner | kinds of fault | seed | time | faults | erasures | requests | violations |
|---|---|---|---|---|---|---|---|---|---|
| 4 | linked | `ridge` | all 34 | 9101 | 205 s | 32 | 2,284 | 102,893 | 0 |
| 4 | linked | `mlp` | all 34 | 9106 | 216 s | 32 | 2,470 | 105,527 | 0 |
| 4 | shared | `ridge` | all 34 | 9108 | 195 s | 32 | 2,292 | 91,770 | 0 |
| 4 | shared | `mlp` | all 34 | 9102 | 224 s | 32 | 2,563 | 105,206 | 0 |
| 4 | linked | `mlp` | the 9 that lose the ledger | 9104 | 121 s | 10 | 1,449 | 57,639 | 0 |
| 4 | shared | `mlp` | the same | 9107 | 124 s | 10 | 1,543 | 60,996 | 0 |
| 4 | linked | `ridge` | `recover-without-site` | 9103 | 83 s | 4 | 1,056 | 43,064 | 0 |
| 4 | linked | `ridge` | that, and `crash-during-recovery` | 9109 | 140 s | 10 | 1,585 | 70,564 | 0 |
| 40, with 2M records | linked | `ridge` | 7, two of which lose the ledger | 9105 | 132 s | 7 | 15,741 | 479,592 | 0 |
