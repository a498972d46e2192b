# The `mlp` learner: what a slice of eight stays can teach, and how to serve 800 networks

*Overturned in part: [cumulative slices](cumulative-slices.md) win back what slicing cost.*

**Problem.** At 40 x 20 x 50 and 12M records, a slice is about 300 rows from 8 stays, and most slices hold no septic
patient. Every prediction runs 800 networks, and every site reads a new version after each erasure.

**Setting.** The public PhysioNet 2019 records: 23,309 patients in 60 shards (15,000 rows each) of 50 slices, scored on
7,000 others; 239 inputs. One split, also used for choosing, so read the gaps. Times are for one core of a 32-core Xeon
VM busy with other work. The options that lost were edits of a few lines, and were not committed.

| training (16 units, 4 passes of 32 rows, step 0.001, unless said) | AUROC | predicted / observed |
|---|---|---|
| output weights start at zero, running mean of weights served | 77.6 | 0.60 |
| output weights start at +-0.25, running mean served | 78.1 | 0.50 |
| the same, 8 passes, step 0.0003 | 79.1 | 0.35 |
| **output weights start at +-0.25, last weights served** | **77.6** | **0.98** |
| dropout of half the inputs (6 passes of 64; 77.4 without) | 76.5 | 0.67 |
| 32 units (3 passes of 64, step 0.003; 75.8 with 16) | 75.9 | 0.83 |
| for scale, step 0.0005: one slice a shard / 750 shards of 4 slices / pooled | 80.9 / 75.2 / 82.2 | 1.15 / 0.56 / 0.73 |

I expected the running mean to cure the lean towards the last slice, and dropout to cure the overfitting. The mean gains half a
point and halves every risk: it averages logits over many slices without sepsis, where the ensemble averages probabilities.
It also adds a third to the checkpoint. Dropout only slowed learning, and weight decay did nothing, so all three went.
Slicing itself costs about 3 points, and no setting wins them back.

**Serving.** Hidden weights are served as one byte each with a scale for each unit, so 800 members are 3.2 MB rather
than 12 MB, and are used where they lie in their parts. Reading a version of 800 takes 45 us and needs no cache.
Integer sums are exact in any order, so they can use the processor's multiply-add and still give the same bits everywhere.
I trusted the compiler to find that instruction: a prediction took 620 us. Asking for it through the `wide` crate gave
260 us, or 3,800 predictions a second on a core.

**Training** takes 4.5 us a row, features included: 54 core-seconds for 12M records. A checkpoint is 46 kB.
