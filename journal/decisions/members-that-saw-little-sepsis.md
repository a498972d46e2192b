# Members that saw little sepsis

**The problem.** A member's standing and vote went by its records alone. [A hospital without septic labels](../bugs/one_hospital_without_septic_labels_silences_the_others.md) took another's alerts to none, and [trees lost most alerts](../bugs/trees_lose_alerts_where_sepsis_is_rare.md) where sepsis was rare.

## What we measured

Two hospitals served `trees` on real processes of the release before. The first had 11,000 other stays and 900 septic ones, or in the rows marked *both* twice as many septic ones as the second.
Each cell has the second hospital's AUROC on 1,100 new patients, and the percentage of their septic hours with a risk over 3%. The shift is the trees' log-odds less the base's, in septic hours. Each row is one run.

| records | septic stays, others | rate | base | share 0.1 | share 0.5 | shift |
|---|---|---|---|---|---|---|
| real | 3, 6,000 | 0.01% | 70.1, 0 | 70.8, 0 | 69.0, 0 | -5.9 |
| real | 10, 6,000 | 0.04% | 69.6, 3 | 69.7, 1 | 67.6, 0 | -4.9 |
| real | 30, 6,000 | 0.13% | 73.1, 16 | 73.5, 10 | 72.8, 2 | -3.2 |
| real | 60, 6,000 | 0.25% | 74.9, 27 | 75.3, 23 | 75.0, 13 | -2.0 |
| real | 120, 6,000 | 0.49% | 76.7, 34 | 77.1, 32 | 77.3, 24 | -1.1 |
| real | 300, 6,000 | 1.18% | 78.1, 50 | 78.4, 50 | 78.7, 47 | -0.3 |
| real | 3, 60 | 0.96% | 71.9, 42 | 72.1, 35 | 71.5, 7 | -3.1 |
| real, both | 10, 6,000 | 0.04% | 63.6, 1 | 66.9, 0 | 69.3, 0 | -4.2 |
| real, both | 60, 6,000 | 0.25% | 73.2, 25 | 74.0, 22 | 74.7, 14 | -1.6 |
| `pair` | 3, 6,000 | 0.01% | 80.5, 19 | 79.9, 6 | **73.4**, 0 | -7.1 |
| `pair` | 10, 6,000 | 0.04% | 80.8, 21 | 80.7, 8 | **75.9**, 0 | -5.7 |
| `pair` | 30, 6,000 | 0.13% | 80.6, 26 | 86.2, 22 | **93.0**, 15 | -1.3 |
| `pair` | 60, 6,000 | 0.26% | 80.0, 31 | 87.2, 34 | 94.0, 52 | +0.5 |
| `pair`, both | 10, 6,000 | 0.04% | 63.3, 0 | 73.2, 0 | **78.2**, 0 | -3.6 |

**Our first guess was wrong.** We meant to let the standing grow with the septic hours, up to some thousands. But thirty septic patients are enough for the trees to find a sign, and a share of 0.1 there costs seven points. The lost alerts are a matter of level, and not of ranking.
Our second guess was a fixed least number of septic hours. The last row refutes it: where the base has seen as little, even ten patients' trees add fifteen points.

## The rule

1. **The level is corrected, and the share stays.** Below one septic hour in a hundred, the members' log-odds rise by 1.5 times the logarithm of how much rarer sepsis is. That is 1.1, 2.1, 3.1 and 4.8 at the rates of 0.49% to 0.04% above. One part is the usual correction for another prior. The other half is read off this table, and stands for patients learned by heart. A constant changes no AUROC within a hospital.
2. **Members at home lose their standing between three quarters and a quarter of 256 septic hours,** or of the most that any hospital has, if that is less.
3. **Shared members vote by their records times their rate,** up to one in a hundred, and not at all without sepsis. We have measured only the case without sepsis for `mlp`, and have taken the correction over from the trees.
4. **Where such members lower a risk, they keep two fifths of their share.** The next section says why.

## What the first three rules missed

We had measured no synthetic records without a sign. `scripts/promises/accuracy.py` has such a hospital, and failed at once: its trees had settled 2.0 points below its base.
So we compared mixes, with the level corrected. Each cell is the AUROC less the base's, with 30, 60 and 160 septic stays among 6,000 others, in one run.

| share where the trees lower a risk, and where they raise it | no sign | real | `pair` | `rhythm` |
|---|---|---|---|---|
| 0.5, 0.5, as before | -4.1, -2.7, -0.9 | 1.3, 1.6, 0.6 | 12.8, 12.5, 13.1 | 7.2, 10.6, 11.0 |
| 0.35, 0.35 | -2.4, -1.6, -0.4 | 1.4, 1.6, 0.7 | 12.4, 11.9, 12.6 | 6.6, 9.7, 10.0 |
| **0.2, 0.5** | -1.6, -1.1, -0.2 | 1.2, 1.4, 0.7 | 13.0, 12.8, 13.4 | 6.4, 10.1, 10.4 |
| 0.1, 0.5 | -1.0, -0.7, -0.1 | 1.0, 1.1, 0.6 | 12.9, 12.7, 13.3 | 5.7, 9.6, 10.0 |

No mix is within a point of both the base and the old mix everywhere. The chosen one never loses a point to the old, and is within a point of the base from about 70 septic stays on. **With fewer, and nothing to find, the trees still cost up to 1.6 points.**

## Where the count comes from

| option | verdict |
|---|---|
| In each member's checkpoint | Every model would be trained again at the upgrade, and a Python learner may take days. |
| From the score | It has a tenth of the patients, and only `mlp` has it in a checkpoint. |
| **From the base's sums, in the contribution's header** | Chosen. It is exact under erasure, an audit repeats it, and it serves every learner. |

A hospital states the count only if sepsis is scarce there. So all other contributions keep their bytes and their names, and a version whose risks change gets another name. The count has three leading bits and no noise.

## Why the trees do not earn their weight by a score

It would be one rule for all built-in learners, and we argued it through without building it. A score that chooses a weight must be in the checkpoint, and so needs a base in every run, which [took the trees from 0.3 s to 1.6 s or more](trees-from-counted-bits.md#what-failed).
It would also be over the hospital's own base, and so would deny a weight to [trees that add fifteen points](../bugs/score_over_the_own_base_hides_what_members_are_worth.md) to the served one, and to those of the row with 30 septic stays, of whom three are held out.
What it would gain is the 0.7 points that idle trees cost, or the 1.6 above, and their refusals, which [the handover](one-handover.md) has ended.
