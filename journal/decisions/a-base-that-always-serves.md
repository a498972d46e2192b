# A base that always serves

**The problem.** A learner that replays kept neither promise through a storm. Its shards rolled back to clean prefixes, AUROC fell from 80 to 71, and each prefix was
new bytes that the fence had to wait for. The subtracting learner had neither trouble, but a federation had to choose between the two.

**The decision.** A model is the subtracted base plus replayed members ([the guide](../../docs/base-and-members.md)), from "Serve replayed members over a subtracted base".

- The base is a lineage of its own, with the model spec and the layout of a plain `ridge` federation. Lineages were already matched by training plan, so sharing one between the model
  that serves and a candidate took no new mechanism. One lineage with both in each checkpoint would have cost 1.7 MB a checkpoint, and tied the subtraction to the replay.
- One contribution carries both, behind a header of six bytes. The protocol learned only that a manifest has further heads.
- A hospital works out the share from the records that each member names. We first had the sender work it out from its checkpoints' ancestry. That was wrong: records without labels
  change the ancestry and not the checkpoint, so a twin could have had another share under the same heads.

## The share

The starting design had it fall with the clean share and rise with the records behind the members. The records *in all* turn out not to matter: 800 networks of 1,100 records each have as many
as 80 of 11,000, and a share that suits the second harms with the first. So a shard's standing follows its own records. Points of AUROC against the base alone, from the example `blend_accuracy`:

| share of `mlp` | 0.02 | 0.05 | 0.1 | 0.2 | 0.35 | 0.5 |
|---|---|---|---|---|---|---|
| real, 4 hospitals (11,000 records a shard), 5 seeds | +0.01 | +0.02 | 0.00 | -0.14 | -0.57 | -1.27 |
| real, 40 hospitals (1,100), seed 3 | 0.00 | -0.01 | -0.03 | -0.10 | -0.33 | -0.83 |
| synthetic (15,000), 4 hospitals, 2 seeds | -0.01 | -0.03 | -0.08 | -0.20 | -0.46 | -0.79 |
| the same with the sign in three quarters, 3 seeds | +0.39 | +0.95 | +1.82 | +3.33 | +5.08 | +6.33 |

No fixed share is best for both. 0.15 at 15,000 records is about the most that costs under 0.2 where members know nothing new, and it leaves two thirds of the gain unused where they do.
The rule was set beforehand and kept after seeds 1 and 2; the guide reports real patients on later seeds. A share that is fitted to held-out patients would do better, but it would have to forget them too.

Trees at home want another rule, so a learner declares its `Blending`. AUROC in 4 hospitals, by rescaling the log-odds of federations that ran at 0.5:

| share of the trees | 0 | 0.2 | 0.3 | 0.4 | 0.5 | 0.7 | 1 |
|---|---|---|---|---|---|---|---|
| the two quarters that chose | 85.45 | 85.76 | 85.81 | 85.79 | 85.71 | 85.40 | 84.61 |
| the other two | 84.05 | 84.29 | 84.31 | 84.27 | 84.18 | 83.86 | 83.12 |

We had guessed a half, and took 0.35.

## Drop, or serve the clean prefix

At the worst moment of a 2% storm the two differed by 0.02 points at most, in every run of the guide's table: a shard of 15,000 records is hit eight times, so its prefix is short and stands for little.
Dropping needs no new bytes and no new model to be loaded before the fence, so we drop. The example still measures both. We did not measure members that stay at home in many slices, where a single erasure
would leave a long prefix for no bytes; the shipped trees have one slice, and so no prefix.

## What hubs relay

*Overturned: [one budget](one-budget.md) now covers memory and time too, and members that do not fit serve nowhere.*

Once hubs ran no learner, nothing bounded what one hospital could make them send to all. The bound is in the training plan and not in the model spec, so changing it trains nothing.
An honest hospital that would pass it keeps its last members at home. Withholding them instead would have left a manifest that names heads which serve nowhere, or an audit with nothing to compare.

## What went wrong

- Going back from members to the base alone made no contribution, since the base's heads had not changed.
- The standings were summed with the hospital's own first, so the last bit of a risk differed between hospitals. The chaos judge found it. They are now sorted.
- The first synthetic sign, in half of the septic patients, gave only +0.4. We kept its strength and report three shares of patients, since the gain is a property of the sign as much as of the blend.
