# A default for `mlp` that is within a point of pooled training, and harmless

**The problem.** With its default of 20 x 50 and a share of 0.15, `mlp` lay up to 11 points of AUROC below the same learner pooled wherever the base misses a pattern.
[An earlier attempt](../bugs/default_layout_is_over_a_point_below_pooled_training.md) found that one wide shard closes the gap, but only at a weight that does harm on real records, and only at the price of a refusal after every erasure.
[Measuring the members](what-members-are-worth.md) removes the second objection. This page is about the first.

All figures are from the example `layout_gap`. The *gap* is to the pooled learner at its own best weight, which is stricter than `tamsin evaluate --retrain`.

## The layout

At 4 hospitals and a width of 64, on seed 1, this is the AUROC at a weight of 0.5. The base has 84.2.

| | 1 x 1 | 1 x 4 | 2 x 4 |
|---|---|---|---|
| `parity`, all hospitals' members | 95.27 | 95.03 | 93.64 |
| `parity`, a hospital's own member | 94.03 | 91.38 | 90.22 |
| `pair` | 95.59 | 95.77 | 95.56 |

We chose 1 x 1, since a lone hospital would miss the point with slices. The price is that every erasure replays a whole hospital, and that a member takes four times the arithmetic, though there are a twentieth as many.
Whoever names more shards gets the narrow network and the 50 slices of before.

## A fixed weight, or a measured one?

A fixed weight would have needed no code. These are the worst gaps on the four signs and the worst harm on real records, over seeds 2 to 4.

| weight | gap at 4 hospitals | gap at 40 | harm at 4 | harm at 40 |
|---|---|---|---|---|
| 0.15 | 3.7 | 6.1 | 0.15 | 0.40 |
| 0.25 | 1.5 | 4.6 | 0.43 | 0.92 |
| 0.35 | 0.5 | 3.6 | 0.84 | 1.53 |
| 0.5 | 0.3 | 2.6 | 1.65 | 2.54 |

No row will do, so the members earn their weight. They have 0.05, or less at a small hospital, until the lower end of their measured gain proves more.

**That score must be exact,** since it decides risks. The job that scores members for refusals runs after them and may be stale, so an erasure would have to wait for it and an audit to repeat it.
Instead the run that trains a single shard also sums a base of the same patients, scores the member on the tenth that it held out, and puts the score into the last checkpoint. The score then needs no rule of its own:
it is audited, retired and recomputed with that checkpoint, and leaves the contribution when the member does. Python learners do not get this, because a runtime's last bits can differ between processors.

## Wrong guesses

- **That a gain whose interval lies above zero is proof.** At 40 real hospitals of 22,000 records the scores said +1.7 at a share of 0.25, where the truth was -0.7, because so small a base is weak. A gain must now exceed 100,000 divided by the median hospital's records.
- **That 0.5 suits every size.** At 40 hospitals of 150,000 records only some members find `parity` or `rhythm`, and the rest dilute them. The gap was 0.9 and 0.7 on seed 2, and 1.2 and 2.6 on seed 4. Ten hospitals or more now get 0.75, which gave 0.4 and 1.7 on seed 4. A lone hospital would lose 1.4 by it.
- **That four epochs suit every size.** A pattern takes a number of steps to find, and not a number of passes. Eight epochs took that 1.7 to about 0.2, as did hospitals of 300,000 records. So a smaller shard now draws as many records as one of 300,000, in up to 12 epochs.
- **That an unproven 0.1 is small enough.** It did no harm, but the upper end of a storm's cost came to 0.5 to 1.0 on real records, too near a refusal.

Seeds 1 to 4 thus chose something. [The figures in the manual](../../docs/reference/accuracy.md#what-members-add-and-what-a-storm-takes) are of seeds 5 and 6, with the final settings: no gap is over 0.3, and real records gain -0.02 to +0.09. The four signs were all known when the width was chosen, so none of them is new to this learner.

**What is left.** A hospital cannot find what its own records are too few to show. With 4 hospitals of 100,000 records and `rhythm`, eight epochs were still 1.8 below the pooled learner, and four were 9 below, since only one member found the sign and one hospital's word earns no weight.
