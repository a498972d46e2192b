# Is any settled hospital over a point worse than its base, or than with 0718e156?

The work on members had two aims that nobody had measured: no hospital's settled AUROC should lie over a point below the base's, or below what 0718e156 gave it.

**The second aim is met, and the first is not.** Against 0718e156 the worst of 90 results is 0.7 points lower. Against the base, 6 of 90 are over a point lower, and the worst by 3.6.

## How we measured

`scripts/promises/settled_accuracy.py` founds a federation with the default settings of one learner, loads it, and waits until it has settled. Each hospital is then sent 5,000 new patients of its own kind, of whom all septic ones and a quarter of the others are kept. The AUROC is worked out from the replies alone.
The base is a federation of `ridge` on the same records. The programs are release builds of b0885af8 and 0718e156, and no later commit changes a risk. The records are synthetic, and each federation was run with three seeds.

| federation | its hospitals' records |
|---|---|
| plain | 300,000, 120,000, 40,000 and 15,000, with nothing that the base misses |
| sign | 260,000, 160,000, 60,000 and 20,000, all with the sign `pair` |
| mixed | 260,000 and 160,000 with that sign; 240,000 without it and with a sixth of the septic patients; 60,000 without it |
| scarce | 200,000; 200,000 with a twelfth of the septic patients; 8,000 |

Each run has keys of its own, and so other noise in its base. That alone moved the base by up to 0.6 points between the two programs.

## The results

Each cell has one figure for each hospital: the mean difference in points of AUROC, with the worst of the three seeds in brackets.

| federation | learner | against the base | against 0718e156 | 0718e156 against its base |
|---|---|---|---|---|
| plain | `trees` | -0.3 (-0.4), +0.1 (-0.7), +0.3 (+0.2), +0.1 (0.0) | -0.1 (-0.2), 0.0 (-0.3), 0.0 (-0.2), +0.2 (0.0) | -0.1 (-0.4), 0.0 (-0.3), +0.1 (+0.1), -0.2 (-0.4) |
| plain | `mlp` | 0.0 (0.0), +0.4 (+0.3), +0.2 (-0.1), 0.0 (-0.2) | 0.0 (-0.1), +0.3 (+0.2), -0.1 (-0.2), -0.1 (-0.5) | +0.1 (0.0), -0.1 (-0.1), +0.2 (+0.1), 0.0 (-0.3) |
| sign | `trees` | +12.9 (+12.2), +10.9 (+9.8), +6.5 (+6.1), +2.2 (+1.9) | 0.0 (-0.1), +0.1 (-0.1), +0.3 (+0.2), +0.2 (0.0) | +12.8 (+12.0), +10.6 (+9.6), +6.1 (+5.6), +1.9 (+1.4) |
| sign | `mlp` | +12.9 (+12.1), +11.5 (+10.1), +11.8 (+10.7), +12.3 (+11.2) | -0.1 (-0.3), +0.1 (0.0), -0.1 (-0.1), 0.0 (-0.1) | +13.0 (+12.0), +11.2 (+10.0), +11.8 (+10.6), +12.3 (+11.3) |
| mixed | `trees` | +12.9 (+12.3), +10.9 (+10.0), **-0.6 (-1.3)**, +0.1 (0.0) | 0.0 (-0.1), +0.1 (-0.1), +1.1 (+0.9), +0.1 (-0.3) | +12.9 (+12.2), +10.6 (+9.8), **-1.8 (-2.9)**, 0.0 (-0.5) |
| mixed | `mlp` | +12.9 (+12.2), +11.6 (+10.5), **-2.3 (-3.6)**, **-1.4 (-2.4)** | 0.0 (0.0), +0.1 (0.0), +1.2 (+0.4), +1.1 (-0.2) | +12.9 (+12.2), +11.3 (+10.2), **-3.6 (-5.1)**, **-2.6 (-3.3)** |
| scarce | `trees` | +0.1 (-0.1), **-0.6 (-1.1)**, +0.2 (0.0) | +0.1 (0.0), +1.2 (+0.9), +0.3 (+0.1) | 0.0 (-0.3), **-2.2 (-3.0)**, -0.3 (-0.6) |
| scarce | `mlp` | +0.4 (+0.3), +0.3 (0.0), -0.3 (-0.6) | +0.2 (0.0), +0.1 (-0.3), -0.3 (-0.7) | +0.3 (+0.2), -0.2 (-0.4), -0.1 (-0.5) |

## What they show

- **`mlp` costs a hospital without the sign up to 3.6 points,** when two others have earned the weight for all. That is 1.5 less than with 0718e156. It is [a known limit](../../docs/limits.md#the-model), and [what we would try next](../decisions/no-estimate-allows-an-answer.md#what-is-left) is still untried.
- **`trees` cost a hospital where sepsis is rare up to 1.3 points,** if they find nothing. With 0718e156 that was 3.0. [No mix that we tried](../decisions/members-that-saw-little-sepsis.md#what-the-first-three-rules-missed) removes it without losing a point elsewhere.
- **Where hospitals are alike, neither learner loses a point,** however unequal their sizes.

We measured no real records here, no Python learner, and no federation of over four hospitals.
