# The default layout is over a point below pooled training

**Fixed since,** by [a weight that members earn](../decisions/a-weight-that-members-earn.md). The rest of this page is as it was written.

The served model equals a full retrain in its own layout to the bit. It can be far below one model of all records pooled.

**Found by.** Our own [measurement of layouts](../../docs/reference/accuracy.md#the-gap-to-pooled-training).

**Cause.** A shard of 15,000 records is too small to learn a sign that the base misses.

**The attempt.** We tried fewer, larger shards as the default of `mlp`, with its other defaults unchanged. These are points of AUROC below pooled training, at one of four running hospitals with 1.2M records in all, and one seed.

| sign | shards x slices | at a weight of 0.1 | 0.25 | 0.5 |
|---|---|---|---|---|
| `pair` | 20 x 50 | 8.1 | 6.4 | 4.5 |
| `pair` | 2 x 4 | 4.1 | 1.0 | 0.5 |
| `pair` | 1 x 4 | 3.1 | 0.5 | 0.3 |
| `parity` | 2 x 4 | 9.0 | 8.9 | 9.0 |
| `parity` | 1 x 4 | 8.0 | 8.0 | 8.1 |

**Why it was not adopted.** It closes the gap for one sign and not for the other, which needs other settings too. It needs a weight of 0.25 or more, at which [real records lose](default_weight_is_worse_than_the_base.md).
And with one or two shards, each erasure takes out half or all of a hospital's members, so a small federation would [refuse predictions](storm_loses_accuracy_silently.md#the-default-is-to-refuse) after every one.
Only held-out patients can show which case a federation is in. `tamsin plan` and `tamsin model score` lead to the layout and the weight that keep the point.

**Small hospitals.** With the default learner, a hospital without records is 1.4 points below pooled training, and 400 hospitals of 57 stays are 3.4 below.
We tried its two settings that bear on that, with the example `members` on the real records. These are points below pooled training, as the mean of two splits.

| setting | a hospital without records, among 40 | 400 hospitals |
|---|---|---|
| the defaults | 1.3 | 3.7 |
| no noise | 1.3 | 3.7 |
| a ridge of 100,000 for 30,000 | 1.3 | 4.2 |
| a ridge of 10,000 | 1.6 | 3.5 |

None comes within a point, so the defaults stay. The gap comes from each hospital's fitting its own weights. Pooling their sums instead would show far more of a small hospital's patients.

**Test.** `tests/known_bugs/model/default_layout_is_over_a_point_below_pooled_training.py` is an expected failure: 85.6 served, and 94.5 pooled.
