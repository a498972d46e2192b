# A storm cost eleven points, in silence

**The rule on this page has been replaced,** and what it left open is fixed: see [what members are worth](../decisions/what-members-are-worth.md).

A site now [refuses by default](#the-default-is-to-refuse). The first part of this page tells how we first left that to the operator.

**How it showed.** On synthetic records where members matter, a storm took AUROC from 93.7 to 82.1 until the members were retrained. No reply had a warning, and no setting could refuse.

**The cause.** Over a base, `partial_model` and `min_serving_share` looked at nothing but the base, and the warning not even at that.

**What is fixed.** A site works out the share of the members that it serves, beside that of the base. If over 5% of either is missing, a prediction, a batch and a card have
`partial_model`, and `tamsin evaluate` passes it on. `min_serving_share`, if it is set, applies to both shares.

**The attempt at a default.** It would have to refuse where members add more than a point, serve where they do not, and never refuse in the steady stream of erasures or for one absent hospital. We tried three rules.

1. *A fixed share of the members.* It keeps the point, but it refuses on real records, where a storm costs under 0.7. It also refuses in the steady stream: a slow model has
   [0 to 10% of its members in service](../../docs/slow-models.md#the-forecasts) on an ordinary day, and one erasure takes a hospital's only trees away. A version cannot tell that from a storm.
2. *The members' gain on the site's own records.* A site has no others, and its members have seen them. So the gain is far too high for trees, and would refuse on real records.
3. *How far the members reorder the base's risks,* which needs no labels. Members that do harm reorder them as much as members that help.

These are two hospitals' figures, from real federations. Gains are in points of AUROC over the base alone.

| records | members | gain on held-out patients | rule 2: on its own records | rule 3: rank correlation with the base |
|---|---|---|---|---|
| real | `trees.py` | +0.4, +0.7 | **+2.7, +2.6** | 0.99, 0.98 |
| real | `mlp`, 4 x 10 | -1.8, -1.2 | -0.1, -1.3 | 0.91, 0.86 |
| real | the same, 30 epochs | -4.3, -10.2 | **+4.7**, -9.0 | **0.78, 0.60** |
| synthetic, `--interaction 0.75` | `trees.py` | 0.0, -0.2 | **+4.0, +4.7** | 0.98, 0.98 |
| the same | `mlp`, 4 x 10 | +9.9, +10.0 | +11.1, +11.2 | 0.82, 0.82 |
| the same | the same, 30 epochs | +9.1, +9.1 | +13.4, +11.3 | 0.67, 0.67 |

Rules 2 and 3 were measured from outside, and not built into the site, since the bold figures rule them out.

**A fourth rule: the gain on patients whom the members have not seen.** A site can score its own records with the other hospitals' shared members alone. We built that estimate into
`crates/unlearn/examples/blend_accuracy.rs`, and compared it with the true gain, for `mlp` at its default settings. Each figure is of one seed.

| records | hospitals | gain on held-out patients | each hospital's estimate | hospitals that would still lose over a point |
|---|---|---|---|---|
| real | 4 | -0.1, +0.1 | -0.3 to -0.1 | none |
| real | 40 | 0.0 | 0.0 | none |
| synthetic, `--interaction 0.5` | 4 | +0.3, +0.5 | -0.1 to +0.5 | none |
| synthetic, `--interaction 0.6` | 12 | +0.5 | +0.2 to +0.5 | none |
| synthetic, `--interaction 0.75` | 4 | +2.0 | **+0.2** to +2.3 | 1 |
| the same | 4 | +3.3 | **+0.4** to +3.1 | 1 |
| the same | 12 | +1.7 | **+0.9** to +1.5 | 2 |

It raises no false alarm, but some hospitals would not refuse when they should, and no threshold separates +0.2 at a true gain of 2.0 from +0.5 at a true gain of 0.5. So it was not built into the site.

**Why no better estimate would do.** A hospital's only member, as with `trees.py`, stays at home and has seen every record that the site can score. And a storm can taint every member, so that any figure of their worth was
made from the erased patients. No disk may keep it once they are purged. A site that restarts in the storm has only its records and the base, and can learn what members add only by training them, which is what it is waiting for.
Until then it must treat worthless members and valuable ones alike. Refusing for both is rule 1, which keeps the point but stops most predictions of a slow model on an ordinary day. We first thought that the worse fault, and left it to the operator.

## The default is to refuse

A refusal is allowed, and a risk that is ten points worse is not. So rule 1 is now the default: a site refuses while under 90% of the members are trained and have arrived. A hospital that has measured that they add under a point says so with `min_serving_share = 0`.

| what does not count | why |
|---|---|
| A hospital whose slot is empty | While one is unreachable, the remaining shards serve. |
| What one other hospital lacks, except through erasures | Its slow link or first training must not stop the others. At first [its retraining did not count either](retraining_at_one_hospital_costs_the_others_a_point.md). |
| An unsound or trimmed member, or a hospital that does not contribute | A full retrain lacks it too. |
| Members at a weight of 0, and the default learner | They change no risk. |

The rule is applied to each prediction, and not when a version is installed. A version that cannot answer would otherwise be held back, and the fence with it.

**What else was weighed.** Serving while retraining lets an erased patient influence risks, so it cannot be the default. A default weight of 0 would pass the test by discarding the members.

**The cost, at 2,000 erasures a day.** This follows from [the forecasts](../../docs/slow-models.md#the-forecasts) for a model of three core-days at each of 40 hospitals. It was not measured on a running federation.

| shards, cores | members in service on average | refused |
|---|---|---|
| 20 on 1, 8 or 16 | 10%, 75%, 76% | nearly all predictions |
| 100 on 1 | 87% | a storm's and its backlog's; the mean includes those |
| 150 on 1, or 100 on 8 | 96%, 99% | only until a storm's replays are nine tenths done |

A hospital whose only member stays at home refuses from each of its erasures until that member is retrained. A site also refuses during its members' first training, unless enough others make up for it.

**The tests.** `by_default_no_answer_in_a_storm_is_over_a_point_worse` was an expected failure, and now passes. `by_default_a_refusal_names_the_remedies_and_holds_up_no_fence` and `by_default_retraining_anywhere_causes_a_refusal_but_one_slow_link_does_not` are new.
Tests that demand answers while members are away now set `min_serving_share = 0`, which is the behaviour that they were written for. They are in `base`, `depleted`, `resharding` and `workers`, and so do `tamsin demo`, and `tamsin-lab chaos` and the promise check with a learner that has members.

## What is left

Each hospital now [states why it lacks members](site_that_starts_in_a_storm_without_a_base_answers_poorly.md), so a storm counts whenever a site starts and until the members have arrived.
A site still answers without one other hospital's members that were never trained, were lost with a disk, or are on their way after a load. Between two hospitals that cost seven points, as an unreachable hospital can.
[Counting those too](retraining_at_one_hospital_costs_the_others_a_point.md) was tried, and let a newcomer stop everybody for days. `site_answers_poorly_without_one_hospitals_untrained_members.py` is an expected failure.
