# A loss that is measured

**The problem.** Model specs from before 0.2.0 let a low score allow an answer without members, so that [no upgrade stops a slow learner's predictions](no-estimate-allows-an-answer.md#models-that-are-in-use). A score is over the hospital's own base. Where sepsis shows in other signs than elsewhere, a site then [answered with an AUROC of 83.3 for 97.3](../bugs/earlier_model_spec_trusts_a_low_score.md).
The fix had to leave every risk as it is, and refuse nothing more unless something is lost.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Give earlier model specs the new rule | A slow learner that adds nothing would be refused all day from the upgrade on. |
| Compare the own base with the served one by their sums | It needs no patient and no member. But the own base has seen those records, and we know no sound correction for hours that come by the dozen from one patient. Nor does it show that the members have the pattern. |
| State a score over the served base | The engine would hold other hospitals' bases beyond their lease, and every hospital would hear a number that depends on all the others' patients. |
| **The site compares the served model with the served base, and keeps one bit** | Chosen. It measures the very loss that promise 30 bounds, and changes no message, name or checkpoint. |

## How it measures

- **On patients whom no member in the vote has seen.** A single shard holds some out. With several shards, each shard's patients are judged without that shard's member. The served base has seen them, which can only hide a loss.
- **A loss counts if it is over a point, and over 2.5 of its standard errors.** At 1.645, two of forty hospitals with noisy measurements would refuse for nothing.
- **It holds a version for one patient at a time,** so a fence waits no longer than for a prediction.
- **It measures again** when a hospital comes or goes, or the records grow by about a fifth. Otherwise it rests a hundred times as long as it worked.
- **Only the whole model can end a loss.** While some members or hospitals are away, those may be the ones that matter.
- **The bit outlasts a restart,** in `data/members-matter`, since a slow learner's members can be out for days.

## A wrong guess

The first run of the fix still failed the bug's script, with 56.2 for 61.8. We took that for too few septic patients, and began to design a second test. But the script set a global from four threads, so all four hospitals had been given the same records.
Its loss was chance, on patients unlike any that the hospital had. With the tables made beforehand, the old program loses 14 points, and the fix passes.

## What is left

Members that are not in service cannot be measured. A site whose members are out at the upgrade goes by its scores until they are back once. A loss of a point or two at a hospital with few septic patients can lie within the noise.
The same measurement could guard a slow learner at the weight 0.05. We left that out, since every default federation of `mlp` would then pay for it.
