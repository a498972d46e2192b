# A learner that subtracts

*The sum across hospitals has given way to [members](members-in-place-of-sums.md). On further patients, LightGBM led by 0.7.*

**Problem.** Erasure is cheap only when little must be replayed, but an ensemble of small shards loses 3 to 11 points of AUROC. The
starting design merged shards by curvature, with one Newton step a slice. That step depends on the slices before it, so an erasure
still replays them, and its risks came out 1.4 to 2.5 times too high.

**The bet.** If a stay's share of the checkpoint depends on that stay alone, erasure is a subtraction and the layout cannot matter.
That allows only a quadratic loss. I expected to pay for it in accuracy.

**Setting.** The 22,793 tuning patients of [the model card](../../docs/model-card.md), in six folds. Options without a commit were NumPy
sketches on inputs exported from `bd36522`. Gaps under 0.1 are noise. Times are for one core of a 32-core Xeon VM busy with other work.

## Learners and merges

The same 590 terms for all, trained on four folds and scored on two. The rivals had the best of two to six ridges, but the terms
were chosen with least squares, which favours it.

| learner and merge | shards x slices | AUROC | predicted / observed |
|---|---|---|---|
| logistic, pooled, 12 Newton steps | | 83.4 | 1.09 |
| a Newton step a slice, mean of weights | 39 x 50 | 81.4 | 0.81 |
| | 490 x 4 | 80.4 | 1.01 |
| a Newton step a slice, merged by curvature | 39 x 50 | 83.5 | 1.59 |
| | 490 x 4 | 83.1 | 2.97 |
| **least squares, septic hours x 20, summed** | any | **84.05** | **1.00** |

The quadratic loss won. Most of the gain is the class weight: on 439 terms, cross-validated, logistic scores 83.6 unweighted and 83.8
weighted, and least squares 83.6 at a weight of 3 and 84.15 at 30.

My main wrong guess was that the loss should be expanded around a clinical score (SIRS, NEWS, SOFA and the hour; 75.4 alone).
A mild one changed nothing (84.14), and a confident one did harm (82.2), as did tilting the weights by it (83.9, 82.9). So there is none.

## Terms

Cross-validated. LightGBM on the same inputs reaches 85.3 here (best of 20 settings; 83.9 with stumps, 84.65 at depth two).

| terms | count | AUROC |
|---|---|---|
| the inputs | 240 | 82.4 |
| + bends in the hour | 251 | 83.6 |
| + extremes flattened, bends in latest values | 439 | 84.15 |
| the last + 300 or 1,000 random ReLU features | 739, 1,439 | 84.2, 84.45 |
| the same + every input times one gate (best of 8: early in the stay) | 678 | 84.4 |
| the same with fewer bends + products of 22 clinical factors | 590 | 84.9 |
| that in Rust, with noise (`1c2f857`) | 591 | 84.7 |
| **+ bends in freshness and extremes, a factor for chill (`a4cf3f8`)** | 662 | **84.8** (84.9 without noise) |

Random features were the starting design's answer; a few hundred products of things that a clinician would name do better, and can be
read. Then it levels off. None of these gained over 0.05: 13 other factors, 300 Fourier features, values times their freshness, more gates,
a ridge for each kind of term, lighter late hours, normalised rows. Soft labels for the hours before onset lost up to 0.6.
With 1,600 septic patients, more terms add as much variance as signal.

Knots a minute or two after admission gained 0.05 in a sketch and were in `1c2f857`. They describe how one source wrote its timestamps,
which no reference range would tell us, so I took them out.

The test patients were first scored after `a4cf3f8`, and the model has not changed since: 83.5, against 83.4 for LightGBM (best of 12 settings
on a validation split, in two runs of the script). The two estimates of its lead, 0.5 and -0.1, are both within the target of one point.

## From a score to a probability

The merge knows only sums, so it cannot fit a calibration curve. Treating each class's scores as Gaussian gave risks 1.34 times too
high, and far worse at the top: it said 60% where 20% were septic. But a least-squares score already estimates a probability, so
the link reads it as one, eases it off 0 and 1, and divides the odds by the class weight. That has no fitted constant, and gives 0.96 on
real patients and 0.87 on synthetic ones. Six hand-tuned variants improved the real log loss by 0.3% at most, so none ships.

## Arithmetic

Terms are whole numbers up to 127, so their sums are exact on any processor. They were first held in floats, where sums of 256
products stay exact; `b5fe95a` later moved to 16-bit integers and kept the golden digests. The solve is not exact, so its order is fixed. Splitting each dot product
over eight lanes took 14.7 ms a merge (`1c2f857`); giving each of 32 rows its own lane took 3.3 ms (`a4cf3f8`, both at 591 terms).

| at 662 terms (`a4cf3f8`, before [the faster sums](predictions-in-a-storm.md)) | |
|---|---|
| training | 7.3 us a record |
| taking out or adding a stay of 40 records | 0.28 ms |
| making a contribution, checking it, merging after one site changed | 0.86 ms, 0.12 ms, 4.4 ms |
| a prediction from 24 hours; its drivers | 11 us; 69 us |
| checkpoint, contribution, model | 1.76 MB, 440 kB, 5 kB |

The price is the checkpoint, which grows with the square of the terms. One after every slice at 40 x 20 x 50 would be 70 GB, but a
learner that subtracts needs only each shard's last.
