# What did the fixes of 0718e156 cost?

A storm with `mlp` now refuses no prediction, where 0718e156 refused 44 to 62% of them. No change of speed is shown, since all the ranges overlap. The new medians are higher by 4%, 4% and 22%.

We ran 0718e156 and 514edaf0 in turn, three times each, with 40 hospitals on one idle 32-core machine. Every run passed its checks.

    B="tamsin-lab bench --hubs 3 --scenarios storm"

| storm | commit | p99 wait, ms | predictions refused | points of AUROC lost at worst |
|---|---|---|---|---|
| `$B --records 4M` | 0718e156 | 651, 480, 501 | 0 | 0.18, -0.22, -0.05 |
| | 514edaf0 | 693, 522, 456 | 0 | 0.28, 0.21, -0.05 |
| `$B --records 2M --network regional` | 0718e156 | 1,165, 1,219, 1,297 | 0 | -0.11, -0.15, -0.09 |
| | 514edaf0 | 1,309, 1,216, 1,272 | 0 | -0.18, 0.09, 0.03 |
| `$B --records 4M --learner mlp --interaction 0.75` | 0718e156 | 16,565, 11,155, 10,438 | 23,035, 22,506, 20,368 | 0.10, -0.01, 0.33 |
| | 514edaf0 | 13,594, 14,104, 8,704 | 0 | 0.09, 0.06, 0.09 |

The machine's host was busiest during the first pair of runs. The default learner's AUROC rests on one sample during the storm.
We did not time `trees`, steady erasures, the loss of a hub, or storms of linked patients, whose rules changed most.
