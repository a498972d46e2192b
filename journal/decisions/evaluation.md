# What "a full retrain" means in an evaluation

**Problem.** `tamsin evaluate` has to compare the served model with the same federation trained from nothing, but
records never leave their sites, and erased patients must be left out.

**Options.**

1. Start a twin federation and load it. It would write every record to a second set of folders that no erasure reaches. Not built.
2. Take the files that were loaded, ask each site whom it still holds, and retrain in memory (16f955c). It worked, but the user
   had to keep those files, name them by site and have made no corrections, and it repeated the engine's order of training.
3. Read the sites' own files the way an audit does. **Chosen**: one flag, no second copy of the training order, and
   it sees exactly what the sites hold. Like option 2 it needs every site's keys, so it is only for test federations.

On the public ICU records at 40 hospitals, option 2 (16f955c, before the faster training of b5fe95a) took 7 s on a busy 32-core Xeon VM for 295,000 held-out hours, three models and
400 resamples. The served and retrained figures were equal to the last bit, and a test requires that after erasures.

**Intervals** resample patients, not hours. A test shows why: repeating each patient's hours 16 times leaves the interval
as it is, where resampling hours would narrow it fourfold. Each model's hours are sorted once, and a resample is only a weight for each
patient, which also pairs the models' differences for free.

**A wrong guess.** For "pooled, to convergence" I first kept the leading tenth of the stays to decide when to stop. In a small
federation that tenth sometimes had no septic patient, depending on the keys. Septic stays are now counted off separately.
