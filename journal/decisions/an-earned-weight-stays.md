# An earned weight stays

**The problem.** Under `--weight auto`, members [earn their weight](a-weight-that-members-earn.md) by the lower end of the hospitals' mean gain. In [an outside test](../reviews/outside-test-of-worth.md), two of four like hospitals had a sign. The model had an AUROC of 92.5, and after 80 more erasures it had 82.2.

Figures are points of AUROC from the example `layout_gap`, with `mlp` in one shard at 4 hospitals.

## The cause

The rule took the hospitals' disagreement for error. With `--sign pair --with-sign 2`, the gains at a share of 0.25 were 14.6, 15.3, -1.8 and -2.0, each with an error of 2 to 4.
Two of those are beyond doubt. But their mean over like hospitals is 6.5 with an error of 4.2, so its lower end lies near zero, and the noise of each retraining throws it to either side. On one side the share is 0.25 or 0.5, and on the other under 0.05.

| option | what we found |
|---|---|
| remember an earned weight | Impossible. A twin that never had the erased patients must find the same weight. |
| a ramp in place of the step | Argued only. The lower end moves by more than any ramp is wide, so the weight would still jump. |
| trust the stated errors, and ignore disagreement | Argued only. Scores of a few septic patients understate their errors, which is why disagreement counts. |
| **count the hospitals that prove a gain by themselves** | chosen |

Members that have found a pattern carry the vote, so the ensemble gains about what *they* do. Now two such hospitals with a fifth of the records earn a weight of 0.35, whatever the mean says.
A site also believes its own score alone. It still takes no one other hospital's word.

| share | 0.035 (unproven) | 0.25 | **0.35** | 0.5 |
|---|---|---|---|---|
| two of four have `pair`, in six runs (two seeds, after 0, 20 and 40 erasures each) | about 86.5 | 94.0 to 94.6 | **94.9 to 95.2** | 95.1 to 95.4 |
| real records, less the base, in three splits | 0 | -0.25 to -0.8 | -0.6 to -1.4 | -1.3 to -2.6 |

So 0.35 is within half a point of the best. An erasure that takes the weight from 0.5 to 0.35 costs that much, where it cost ten.

A hospital proves a gain if that at a share of 0.1, less 2.5 errors, exceeds both a point and the allowance for a small base. Members that had found `pair` had 2.7 to 7.1, and none of twelve real hospitals had more than zero.

## A refusal by chance

In its first run under the new rule, the test with weak members met a refusal, for 1.4 points. We blamed a chance proof, and added the bound of a point above. That guess was wrong.
Sixteen seeds of two hospitals without a sign, under the *old* rule, had no chance proof. But one put a storm's cost at 1.46, where the other fifteen had 0.1 to 0.5. The smaller hospital's score lay 2.3 errors above zero, and the rule counted that one fluke three times: in the mean, as error, and as a true difference between hospitals.
Now disagreement widens the interval only if some score stands out by three errors, as every member did that had clearly found a sign. Scores of under ten septic patients are doubted as before. A unit test has that seed's score.

## A wrong answer that we met on the way

The new forecast said that a three-day `mlp` in 20 shards is never refused. The rule of refusal let the scores of such members choose a weight, although only a single shard's score does so in the model. It thus judged strong members at a share of 0.5 when they had 0.15, where each lost member costs far more, and unproven ones at a hundredth or less.
Sites could answer over a point worse without refusing. Now both go by the same share.

## What no rule mends

A member learns from one hospital. At 4 hospitals of 100,000 records on average, the smallest has about 45,000.

| sign, seed | base | pooled | who found it | served before | served now |
|---|---|---|---|---|---|
| `rhythm`, 2 | 85.6 | 95.0 | all four | 94.4 | 94.4 |
| `rhythm`, 1 | 84.8 | 94.4 | the largest | 85.6 | 89.8 there, and 85.6 elsewhere |
| `rhythm`, 3 | 86.1 | 95.4 | a small one, barely | 86.2 | 86.2 |

Even at their best weight those last two ensembles have 90.0 and 86.3, so the gap is in the members and not in the weight. We tried to mend the members:

| setting | `rhythm`, 1 | `rhythm`, 3 | `rhythm`, 4 | `parity`, 4 | `pair`, 4 |
|---|---|---|---|---|---|
| the defaults, at the best weight | 90.0 | 86.3 | 93.3 | 91.6 | 94.7 |
| 24 epochs | 89.4 | 86.9 | | | |
| `shrinkage = 0.04` | **94.2** | **94.8** | 93.1 | **83.3** | 95.1 |
| `shrinkage = 0.08` | | | 90.5 | 83.2 | 94.7 |

More shrinkage looked like the cure until we tried `parity`, which it loses altogether. So the default stays. A federation of small hospitals can try `--setting shrinkage=0.04` as a candidate, and score it.
On `thresholds` at this size, the members would add 1.7, but scores of a dozen or two septic patients cannot prove that, and the model stays near the base.
Rounds of averaging would close these gaps, and would end exact erasure.
