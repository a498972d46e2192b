# What are the missing members worth?

**The problem.** A site refused predictions whenever erasures had taken out a tenth of the members. On real records they add under 0.1 points of AUROC, so a storm stopped a hospital for nothing.
And one other hospital was excused for all that it lacked for any other reason. So while a large hospital trained for the first time, a small one answered many points worse.
Both faults have one cause: the site counted members, and guessed at reasons, because it could not know what they add.

**The decision.** Each hospital measures that, and a site refuses while those that it lacks may be worth over a point. The stages that told an erasure from a first training are deleted.
All figures here are points of AUROC from the example `layout_gap`. *True* is the gain of the served model on patients from outside every hospital. *Scored* is what the hospitals' own scores say.

## Whose patients?

| a hospital has | scored on | septic patients in a score | costs accuracy | adds to a full replay |
|---|---|---|---|---|
| one shard | a tenth that it holds out | about 55 at 300,000 records | nothing that we could see: 95.39 with the tenth held out, and 95.28 without, on `parity` | 4 to 16% |
| 2 x 4, at a width of 64 | the other shard's | about 170 | nothing | 8 to 16% |
| 4 x 10 | the other shards' | about 170 | nothing | 13 to 26% |
| 20 x 50 | the other shards' | about 170 | nothing | 42 to 82% |

We expected to choose one, and kept both. Other shards' patients change no bit, so they work for models that are in use, and their interval is about half as wide: on real records at a share of 0.25, 0.3 against 0.6.
But one shard has no other, and [one shard is what accuracy needs](a-weight-that-members-earn.md). A single shard of an earlier release must keep its bits, so it stays unmeasured.

The costs are shares of the time for training all members of the hospital, on a busy machine, without the example's base. `mlp` in one shard also sums a base of its own, which we did not time apart.
A score has a floor, since it solves the base four times. At 22,000 records in 20 x 50 it cost seven times the replay of all shards, though that is very short. It is a job of low priority that begins once the training has caught up, and then rests four times as long as it worked.
An erasure stops it. No fence or purge waits for it, and a completion waits only until it has stopped.

**Which base?** Subtracting the scored patients from the base in service would race with loads. The base has four shards, so we leave out the one that has the patient, which needs no subtraction.
We first thought of scoring each shard inside its own replay, against a base of that shard alone. That is exact for free, but a base of 15,000 records is so weak that any member would look valuable.

## How good is a score?

| records | hospitals, layout | share | true | scored | upper end |
|---|---|---|---|---|---|
| real | 4, 20 x 50 | 0.15 | -0.04 | +0.05 | +0.26 |
| real | 4, 1 x 1 | 0.1 | -0.06, +0.10 | +0.28, +0.23 | +0.69, +0.52 |
| real | 40, 20 x 50 | 0.02 | -0.01 | +0.05 | +0.06 |
| real | 40, 1 x 4 | 0.15 | -0.26 | **+1.33** | +2.36 |
| `rhythm`, which these shards miss | 4, 20 x 50 | 0.15 | -0.16 | -0.05 | +0.04 |
| `thresholds` | 4, 4 x 10 | 0.15 | +0.65 | +0.73 | +0.96 |
| `thresholds` | 4, 4 x 10 | 0.5 | +1.20 | +1.05 | +1.73 |
| `thresholds` | 4, 1 x 1 | 0.5 | +1.90, +1.98 | +2.14, +2.15 | +2.71, +2.71 |
| `pair`, seed 1, first rule | 4, 20 x 50 | 0.5 | +6.17 | **+2.16** | +2.78 |
| `pair`, seed 2 | 4, 20 x 50 | 0.5 | +6.65 | +6.24 | +12.61 |

Two of our guesses were wrong.

- **We took the mean over hospitals for the gain of their ensemble.** It is not. Where only some hospitals' members find a pattern, their high risks carry the vote, and the mean was a third of the truth. Our first rule made that worse by drawing in the highest of four scores, which was the one that mattered.
  Now the highest stands among fewer than ten, and for shared members the upper end includes how far the hospitals differ. Counting that spread among scores of two or three septic patients gave 1.5 where the truth was -0.1, so only scores of ten or more count for it.
- **We thought a hospital's own base a fair yardstick.** At 22,000 records it is several points below the base that serves, and anything that is averaged with it looks like a gain. A combined base would tie the score to other hospitals' patients, whose erasure never reaches it.
  So this error stays. It errs towards refusing, and the default weight is so small at such hospitals that a storm was put at 0.3 to 0.4.

## What does a part of the members cost?

A score is a curve over eight shares, because the gain is far from linear. On `pair`, a share of 0.25 has 10.5 of the 10.9 points of 0.5. So one hospital of four can retrain its only member without a refusal, where a linear rule would put its loss at 2.7.
The share that is left is the least of three: by hospitals, by records, and by the gains that the hospitals have stated. The last is for the case that the one hospital whose member found the pattern is the one that is out.
Thinning the ensemble cost at most 0.07 beyond the curve when we kept the first half of the hospitals, and we charge a tenth of the gain times the share that is lacking. That half was often better than the whole, so it matters which hospitals are out.

## What nobody has measured

Such members count as ten points, in proportion to their records, which is the old rule of a tenth. If some hospitals have scores, the worth is the mean of theirs and of ten, by records. So among four like hospitals with weak members, one could lose its disk and stop nobody. [That answered five points worse after a restart](../reviews/outside-test-of-worth.md), so a hospital without a score now counts in full.
Without a base there is nothing to score against, and the tenth stands.

A hospital whose members have not arrived for ten seconds was excused before. It still is, but only for unmeasured members and for no more than half of all. We nearly deleted this, since a dead hospital leaves the version anyway. But a link that passes small messages and no members would then stop every other hospital on a suspicion.

**What is left.** The last score outlives its erased patient in memory until the next is worked out, and decides only refusals. It is not saved, so a site that restarts in a storm refuses until its members are back, unless they are shared and it has at most a tenth of the records. [It is saved now](a-score-that-outlasts-a-restart.md).

**Since then,** outside tests have shown five ways in which this estimate allowed a poor answer, and [it no longer allows any](no-estimate-allows-an-answer.md).
