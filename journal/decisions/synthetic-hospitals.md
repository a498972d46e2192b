# Synthetic hospitals: a list of stays, and a function from a stay to its chart

**Problem.** The benchmark needs 12M records in seconds and 120M without holding them. It must know who is held where, and
patients must appear at several hospitals although each hospital is generated alone. And the default learner's inputs come from
clinical knowledge, so invented numbers with an invented signal would say nothing about it.

**Design** (08b2665). One pass decides who stays where and for how long, and keeps 8 bytes a stay. A chart is a function of the
seed and that entry. I considered keeping nothing, and having each hospital redraw every patient's travels to find its
own; at 400 hospitals that is 400 passes to save about 25 MB, so I did not build it.

| `tamsin synth` to Parquet, 8 threads of a very busy 32-core Xeon VM | seconds | peak memory |
|---|---|---|
| 12M records, 40 hospitals | 2.9 | 192 MB |
| 120M records, 400 hospitals differing 100-fold, 30% of patients shared | 28 | 224 MB |

Making a record takes 200 ns, and the other 800 go to writing it.

**The signal.** Illness strains six body systems, and each measurement answers to them by textbook amounts. Sepsis strains
most at once; surgery, pain and bleeding strain a few, as hard. Sicker patients are tested more. AUROC on held-out patients,
trained on 1M records, from last values only:

| | logistic regression | LightGBM |
|---|---|---|
| first attempt: temperature and white cells fall in a fifth of septic patients | 88.7 | 89.3 |
| **they fall in a third, and the one-sided signs are about a third weaker** | **80.7** | **83.2** |

I had assumed that mimics and a few cold patients would make the problem non-linear. They did not: six weak signs that all
point one way add up to a strong linear one. Only letting the two-sided signs carry more of the weight opened a gap.

**What it is not.** The default learner scores about 85 here, against about 84 on real records, but that closeness was aimed
at and is no evidence. Values are far tidier than a real chart's, with no typing errors and no treatment that masks the signs. Use
these records to measure speed and changes in accuracy, never accuracy itself.
