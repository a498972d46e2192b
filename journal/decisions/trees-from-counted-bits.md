# Boosted trees whose histograms are counts of bits

**The problem.** Hospitals use boosted trees. Ours were LightGBM in a Python worker, and one erasure took its hospital's members out for 35 s.
A storm reaches every hospital, so for a wait of 2.5 s at 40 hospitals on 32 cores, a hospital of 300,000 records may take about one core-second.
An earlier experiment had shown that resuming from the first tree that changes is no way out: after 160 erasures, a median of 0 to 5 trees of 400 survived. So the trees are trained again from nothing, and that must be quick.

## The design

1. **An hour is drawn for a tree in proportion to its gradient.** Every drawn hour then weighs the same, and a histogram is two counts: of septic hours, and of others. Where the risks are calibrated, half their sum is the usual sum of second derivatives.
2. **So a histogram is a count of bits.** An hour's answers to eight questions about each of 64 inputs fill one vector. Carry-save adders sum 512 such bits in about two instructions, where a usual histogram takes a store for each input.
3. **The trees are oblivious:** each asks all hours the same five questions. Scoring is then five comparisons and one lookup, in vectors.
4. **Nothing depends on an order.** Counts are integers, and each hour's chances come from a hash of its own stay and its hour. The gains are floats, but each is summed over the leaves in one fixed order, without fused operations.

The quantiles at which inputs are cut are found afresh by each run, from the hours that it has read. The scale under them is fixed. So nothing of an erased patient is left in either.
The kernels are plain loops that are compiled for AVX-512, for AVX2 and for any processor, and a test compares the bits of all three.

### A checkpoint that came again

The first fault test with trees in one shard broke the promise `fenced` once in 1,130 checks: a checkpoint that a purge had named as retired served again a second later.
Its patient had been held out for the score, so the replay gave the same bytes. A test then saw that happen in 3 of 40 erasures.
The model owed her nothing, and a certificate allows for this. But nobody outside can tell it from a stale member, and it would happen in one erasure of ten.
So we left the judge alone. A checkpoint of trees now has a sum of hashes of all its shard's stays, the held-out ones too, and its member does not. A Python learner in one shard can still give the same bytes again.

## Accuracy

All figures are AUROC from the example `trees_gap`, and from `scripts/accuracy/trees_beside_lightgbm.py` for LightGBM. Seeds 1, 2, 3 and 11 chose the design and the settings. Seeds 12 and 13 chose nothing.
LightGBM has 32 free leaves and up to 1,000 trees, and stops early on an eighth of the stays. It sees every septic hour and a sixth of the others, or a twentieth among 40 synthetic hospitals. It is not held to the directions.
We tried one other setting of it, on two cells, which moved them by +0.13 and -0.10. So a tuned LightGBM may be a little better than this one.

Each cell has the base, the base with trees at their default weight, and pooled LightGBM. The aim was to be within a point of the last.

| | 4 hospitals, seed 12 | 4 hospitals, seed 13 | 40 hospitals, seed 12 | 40 hospitals, other seeds |
|---|---|---|---|---|
| real | 85.64, 85.30, 85.54 | 85.37, 85.25, 85.19 | 85.13, 85.13, 85.54 | 84.76, 84.58, 85.19 (13) |
| `pair` | 84.76, 95.23, 84.57 | 83.92, 95.34, 83.60 | 86.28, 95.38, 88.79 | |
| `thresholds` | 93.23, 94.74, 95.26 | 93.61, 94.94, 95.17 | 93.33, **94.77, 95.87** | 94.19, 95.47, 96.26 (11) |
| `rhythm` | 85.91, 94.84, 95.31 | 85.01, 94.75, 95.27 | 87.16, 95.01, 95.62 | 86.66, 95.28, 96.15 (11) |
| `parity` | 84.73, 84.63, 84.55 | 83.91, 83.36, 83.56 | 86.30, 85.61, 86.58 | |

**One cell misses:** `thresholds` at 40 hospitals, by 0.10. `parity` there passes by 0.03. The cause is the same: beside a sign, a hospital's trees learn the ordinary risk from a few hundred septic patients, where the pooled model has forty times as many.
LightGBM was still improving at its last tree on `pair` and `parity` at 40 hospitals.

### What made a difference

These are at a weight of 0.5 and 4 hospitals, on seed 11, with 200 trees.

| | real | `pair` | `thresholds` | `rhythm` |
|---|---|---|---|---|
| greedy, with eight new cuts of a random half of the inputs for each tree | 86.24 | 84.29 | 94.68 | 94.75 |
| each input keeps the cut that was last chosen | 86.07 | 84.41 | 94.84 | 94.80 |
| or else, a tree's first three inputs stay on offer to the next | 86.11 | 84.43 | 94.91 | 94.77 |
| both | 86.14 | 84.90 | 95.04 | 94.82 |
| neither, but looking ahead | 86.30 | 95.15 | 94.85 | 94.79 |
| all three, as shipped | 86.16 | 95.44 | 95.05 | 94.73 |

**Looking ahead** means that one tree in fifty tries each input's median as its first question, and keeps the one that gains most together with a second. We knew the sign `pair` when we wrote it, and on real records it finds nothing.
We guessed that LightGBM would find `pair` in 12M records, and it hardly does, so the aim did not need this. It stays because it is the usual cure for greedy trees, and costs about 35 ms. Trying every two first questions, for `parity`, would cost a hundred times that.

**Bins.** A tree chooses among only eight cuts of an input, because they are the bits of a byte. Seven of them rotate through 63 quantiles, and the eighth is kept, which is the second row above.

**Oblivious against free trees.** Alone, on seed 12, a hospital's oblivious trees score 83.89 on real records, 94.56 on `rhythm` and 94.75 on `thresholds`. Its own LightGBM with 16 free leaves scores at best 84.18, 94.55 and 94.46. So neither kind wins.
With 300 greedy trees, depths of 4, 5 and 6 lay within 0.06 of each other.

**Sampling,** on `rhythm` with seed 1. Learning from all hours without sepsis, and not from one in eight, gains 0.14 and takes twice as long. Drawing up to 16,384 hours for a tree, and not 4,096, gains 0.02. Drawing 2,048 loses 0.07.

### The layout and the weight

On seed 1 at a weight of 0.5, one, two and four shards score 94.97, 94.95 and 94.78 on `rhythm`, and 94.99, 94.96 and 94.87 on `thresholds`. We had expected small shards to cost more.
But a storm retrains them all anyway, and under the default rule small shards get a small share: 94.93, 94.29 and 92.22 on `rhythm`. So the default is one shard. Slices save nothing, since every tree learns from all of them.

| weight, less the base | 0.25 | 0.35 | 0.5 | 0.75 |
|---|---|---|---|---|
| real, 4 hospitals, mean of seeds 1, 2, 3 and 11 | +0.21 | +0.18 | +0.03 | -0.42 |
| `thresholds`, 40 hospitals, seed 11 | +0.93 | +1.11 | +1.27 | +1.35 |
| `rhythm`, 40 hospitals, seed 11 | +7.37 | +8.23 | +8.65 | +8.51 |

Only 0.5 or more keeps `rhythm` within a point of LightGBM, so that is the default, from 200,000 records. **It is not harmless.** On the unseen seeds it cost 0.34 and 0.12 on real records, and 0.69 on `parity` at 40 hospitals.
With the real records dealt to 8 or 16 hospitals, it changed the AUROC by -0.28 to +0.14. The guide says to score the trees first.

### What failed

- **Half of the stays for each tree,** also with leaves from the other half ("Try growing each tree on half of the stays, with leaves from the rest"). We thought that the trees learned patients by heart. It lost up to 0.23 on real records, and up to 0.6 on `rhythm`.
- **Longer steps for purer leaves,** with a lower rate for the rest. It gained 0.1 on real records and lost 0.1 on the signs, much as a lower rate alone does.
- **Trees that learn only what the hospital's own base misses,** and are added to the served base ("Try trees that learn only what the hospital's own base misses"). This is the one that removes the harm.
  On seed 11, with weak leaves set to zero, it gained 0.28 on real records and 0.31 on `parity`, and scored 94.80 on `rhythm` and 94.87 on `thresholds`. But fitting and applying that base took the training from 0.3 s to 1.6 to 2.6 s.
  Fitting the base on the thinned hours alone might make it affordable, and is the next thing to try. It needs a rule for the mix that adds.
- **A mix that heeds the trees fully where they far exceed the base** (the same commit). At a weight of 0.35 it gained 0.17 on `rhythm` over the default, and lost 0.23 on `thresholds`.
- **A weight that is earned, as for `mlp`,** was not built. It needs that same base in every run, and a hospital's own score has too few septic patients to prove a gain of 1.5 points.

## Speed

These are processor seconds for a hospital of 300,000 records on average, from records to checkpoint, on a busy 2.8 GHz Xeon with AVX-512. They vary by a fifth with the load. The machine has no counters of cycles.

| on seed 12, trees alone | real | `rhythm` | `thresholds` |
|---|---|---|---|
| ours, before the last speed-up, features included | 83.89 in 0.29 s | 94.56 in 0.30 s | 94.75 in 0.25 s |
| LightGBM, 25 trees, features given | 83.87 in 1.2 s | 94.53 in 1.6 s | 94.11 in 1.8 s |
| LightGBM, 50 trees | 84.18 in 1.6 s | 94.52 in 2.3 s | 94.46 in 2.4 s |

LightGBM has 31 bins, one thread and the same eighth of the hours without sepsis, and its time includes its binning. So at the same accuracy ours are at least four times as fast.

Each line below takes one thing away from the shipped trainer, on `rhythm`. All but the last give the same bits.

| | seconds |
|---|---|
| as shipped, of which the features take 0.10 | 0.25 to 0.30 |
| AVX2 in the trees' loops | 0.28 |
| portable loops | 0.34 |
| each hour fetched only when its questions are answered | 0.35 |
| both halves of a split counted, and none subtracted | 0.35 |
| each hour's bits added by themselves, without carry-save adders. We did not tune that loop | 2.7 to 3.1 |
| all hours without sepsis | 0.55 |

**The floor.** The 200 trees draw 820,000 hours of 256 bytes from all over 10 MB, which is 210 MB, or about 20 ms at the 10 GB/s that we assume for one core. That took 35 ms. Their answers need 26M comparisons, or 9 ms at one a cycle, and took 21.
Counting and splitting took about 60 ms, half of it in looking ahead. So the trees are within about three times of their floor, and the features are now the largest part.
We had guessed that counting would dominate. In the first profile, over half of the boosting was waiting for memory and a call to `map` that was not inlined.

A debug build checks every addition for overflow, which keeps these loops from being vectorised. Time a release build only.
