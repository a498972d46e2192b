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

The same reviewer put back each of the five bugs for which [nine seeds had been pinned](a-loss-is-saved-when-seen.md). Each failed exactly one of the scripts, and none failed
its old seeds. The new condition in `World::unfinished` can only turn a pass into `Stuck` or judge it later, and `conclude` excuses less than it did. So they are stricter than what they replace.
No script covers that new condition itself.
