# LightGBM's classifier trained on every core

**Found by** an outside test of the clients.

**How it showed.** A `SklearnLearner` with `threads = 1` built `LGBMClassifier(n_jobs=1)`, which trained with a thread for each core. No bit was seen to differ.

**The cause.** The learner sets every `n_jobs` to `None`. To scikit-learn that means one job, and to LightGBM all cores.

**The fix.** LightGBM gets the learner's `threads`. The package keeps the fingerprint that model specs pin, since a checkpoint that depended on the number of cores was never sound.

**The test** is `test_lightgbm_trains_with_the_learners_threads_and_not_on_every_core`.

**The cost.** Such a learner trains more slowly on an idle machine, unless it asks for more `threads`.
