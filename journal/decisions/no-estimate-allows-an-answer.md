# No estimate allows an answer

**The problem.** A site answered without members whenever [the hospitals' scores](what-members-are-worth.md) put those at under a point. Outside tests found five ways in which it then answered 5 to 20 points worse than the retrained model.

| the estimate missed | AUROC, for that of the retrained model |
|---|---|
| [a local pattern, which the own base knows too](../bugs/score_over_the_own_base_hides_what_members_are_worth.md) | 82 for 98.6 |
| [that a lone finder loses the vote](../bugs/last_finder_answers_worse_during_one_erasure.md) | 88 for 95 |
| [a small hospital's gain](../bugs/other_hospitals_vouch_for_a_small_ones_trees.md) | several points less |
| [lost records](../bugs/lost_disk_answers_without_its_members.md) | fifteen points less |
| [the site's own absence from a version](../bugs/paused_site_answers_without_its_own_trees.md) | that of the others' base |

The same estimate [refused 98% of predictions](../bugs/trees_that_add_nothing_stop_predictions.md) for trees that added 0.2 points.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Score over the base that is served | It closes the first row only. The score would depend on every other hospital's patients, so each erasure anywhere would have every hospital score again. |
| Compare the own base with the served one, and trust the score if they are alike | Two real hospital systems differ by 4 to 8 points, and a small hospital's base differs from anything. We saw no threshold to choose. |
| Refuse whenever over a tenth of the members are out | That was the rule before scores. Slow learners refused all day for nothing. |
| **Go by the weight, and let a score only add a reason to refuse** | Chosen. It is affordable because [a handover](one-handover.md) leaves quick learners nothing to lack. |

## The constants

They rest on the gain of members that have found a planted sign, which is about ten points in all, and [was measured](what-members-are-worth.md) to be 21%, 46%, 74%, 89% and 99% of that at the shares 0.02, 0.05, 0.1, 0.15 and 0.25.

- **A share of 0.005 is negligible.** The curve gives half a point there.
- **A tenth of the members may be lacking.** That lowers the share by a tenth, which costs 0.6 points at most anywhere on the curve. The vote is no such curve, so the finders must keep nine tenths of their weight, and their majority.
- **A weight of 0.05 is not harmless.** It brings 4.6 points of a sign. But it is the default of a Python learner, which may take days, and on real records it brings nothing. So at that weight a site refuses only on proof, and hands members over on a mere suspicion.
  A slow learner at that weight whose gain the scores miss can still cost over a point while it is out, with the warning `partial_model`.

## Models that are in use

A federation may run a slow learner at a weight of 0.25 today, and refuse nothing because its scores are low. The new rule would refuse it all day from the upgrade on. So model specs of `mlp` and of Python learners from earlier releases still answer on a low score, once a handover has run out.
That closes four of the five rows for them, and [a later measurement](a-loss-that-is-measured.md) closes the first. New model specs, and all trees, follow the new rule.

## What it costs

A new slow learner at a weight over 0.05 is refused while it retrains, however little it adds. `tamsin plan` therefore recommends 0.05 for members that add under a point.

## A gap in our first version

It weighed hospitals by their records alone, so [two with next to no vote covered for the one that carried it](../bugs/members_with_almost_no_vote_cover_for_the_one_that_carries_it.md).

## What is left

`scripts/promises/accuracy.py` has two hospitals with a sign and two without, at one of which sepsis is rare. With `trees` it passes: of 100 batches during steady erasures none was refused or a point worse, and no answer was poor after a pause or a lost disk.
With `mlp` it fails. The two finders earn the weight for all, and that costs points where no patient shows the sign. These are AUROC less the base's, with about 120 septic patients at each hospital.

| | with the sign | without it, and rare | without it, and small |
|---|---|---|---|
| 0718e156, one run | +10.3, +12.8 | -5.4 | -3.7 |
| now, two runs | +10.3, +12.1 | -1.7, -3.1 | -1.9 |

At the rare hospital, one retraining also differed from the next by over a point. We did not mend this. A hospital's own score cannot tell whether its patients lack the sign or its member has missed it, and in the second case the weight brings ten points.
The mix that [lowers a risk by little](members-that-saw-little-sepsis.md#what-the-first-three-rules-missed) cut such a loss by over half for trees, and is the next thing to try at a hospital that is no finder.
