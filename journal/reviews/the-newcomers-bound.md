# Was it right to loosen the bound for a hospital without records?

**No.** A test required such a hospital to be within 1.0 point of AUROC of the pooled learner. It measured 1.002, and commit b0b5004 made the bound 1.5.
This is a check by someone who did not write that change. The bound is 1.0 again.

**The test could not tell.** It judged on 1,500 held-out stays. Here is the newcomer's loss against pooling, among ten synthetic hospitals with 300,000 records, as
the mean of three draws of the noise. The test uses population 1.

| population's seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 1,500 held-out stays | 0.99 | 0.69 | 0.34 | 0.26 | 0.94 | 0.23 | 0.35 | 0.35 |
| 10,000, the same models | 0.31 | 0.35 | 0.26 | 0.10 | 0.61 | 0.41 | 0.38 | 0.63 |
| 10,000, a hospital with records | 0.29 | 0.37 | 0.29 | 0.12 | 0.48 | 0.50 | 0.39 | 0.62 |

Two thirds of the 1.002 was the luck of the sample. The remedy for that is a larger sample, and not a bound half as loose again. One test now requires 1.0 on 10,000 stays.
That alone would leave room for a regression, so the old test requires, on its old sample, that the newcomer be within 0.2 of a hospital with records. It measures 0.19.

**On real records the system does fall short of pooling.** Over the model card's eight splits the newcomer loses
0.90, 0.89 and 1.35 among 4, 12 and 40 hospitals. The promise of one point is about a full retrain of the federation, which gives the same bits. But pooling is the yardstick that the
model card uses, so we tried to do better. The loss comes from not knowing which hospitals chart alike, and the stay being predicted is the only evidence at hand.

| a newcomer weighs each member by | 40 real hospitals: mean (worst split) | the test's old sample |
|---|---|---|
| **its size** | 1.35 (1.92) | 1.00 |
| size, and the distance of its habits from this stay's (six settings) | 1.09 to 1.15 (1.40 to 1.55) | 0.99 to 1.19 |
| size, and the likelihood of this stay's habits (four settings) | 1.01 to 1.05 (1.35 to 1.43) | 1.00 to 1.25 |

None reached one point, although the settings were tried on the very splits that judged them. They were no better on synthetic hospitals, add work to each prediction, and let a liar
choose habits that attract votes. None was kept. Lifting the cap on shares, or the limit on a score's reach, took the old sample to 0.72 and 0.82, did nothing on two real splits,
and would give up the bound on a liar.

So a hospital without records still serves the others' consensus by size, and the [model card](../../docs/model-card.md#where-it-fails) now lists that as a failing. Twenty stays of its own bring it to 0.4.
