# The default weight made a model worse than its base

**Found by.** Our own [measurement of the members' weight](../decisions/the-members-weight.md).

**How it showed.** With large shards, `auto` gave `mlp` half of the log-odds. On real records that cost up to 1.8 points of AUROC against the base alone, and no risk had a warning.

**Cause.** The weight was chosen on synthetic records with a sign that only members can learn.

These are points of AUROC over the base, from `tamsin model score` at one hospital of a running federation. The real records had about 7,500 held-out patients, and each row is another quarter of them.

| records | hospitals, shards x slices | weight 0.1 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|---|
| real | 4, 1 x 1 | +0.07 | -0.35 | -1.77 | -4.94 |
| real | 4, 1 x 1 | +0.16 | -0.03 | -1.16 | -4.25 |
| real | 2, 4 x 10 | +0.14 | +0.03 | -0.77 | -3.30 |
| synthetic, `--sign pair` | 4, 1 x 1 | +6.5 | +9.1 | +9.3 | +8.4 |

**Fix.** Unless the hospitals choose a weight, the members of `mlp` have a share of 0.15 at most. The first tenth brings most of the gain where there is one, and the harm begins at about 0.2.
The first two cases, run again with the new default, gave 83.5 for the base's 83.4, and 82.7 for its 82.4.

**What else was weighed.** A default of 0 is the only one that can never do harm, but it would serve nothing of the learner that the operator asked for. Demanding a weight would break every command line that names a learner.
Scaling the whole rule down would also have cost the default layout, whose share at a hospital of 300,000 records is 0.15 already.

**Cost.** A federation with large `mlp` shards that gains from a greater share must choose it, which trains nothing. No version changes its risks, since every `mlp` member is retrained in this release.

**Test.** `the_members_of_mlp_get_a_large_share_only_if_the_hospitals_choose_it`.

## Python learners

These are points of AUROC over the base at one of two hospitals with 200,000 real records each, on 5,000 held-out patients. The column for 0.05 is from a second federation on the same split, so it is no independent check of that choice.

| learner | `auto` | 0.05 | 0.1 | 0.25 | 0.5 |
|---|---|---|---|---|---|
| `trees.py` | +0.35 | +0.10 | +0.18 | +0.33 | +0.28 |
| `pipeline.py` | +0.21 | +0.08 | +0.14 | +0.23 | 0.00 |
| scikit-learn's boosted trees, 60 rounds | -0.10 | +0.09 | +0.10 | +0.02 | -0.51 |
| `sepsis_net.py` | -0.51 | +0.12 | +0.16 | +0.09 | -0.64 |
| scikit-learn's network of 32 units, 15 epochs | **-4.87** | +0.06 | -0.48 | -3.29 | -7.73 |

**Fix.** `init` and `model propose` give a new Python learner a weight of 0.05. We had expected 0.1 to be safe. The weight is written into the model spec, so every release serves it alike, and no version changes its risks.

**Cost.** A good learner gains less until the hospitals raise its weight, which trains nothing.

**What is left.** A learner in service keeps `auto`, and so does a plan that is sent by HTTP without a weight. No weight above 0 is safe for every possible learner.

**Test.** `test_a_new_learner_starts_at_a_small_weight_and_one_in_service_keeps_its_own`.
