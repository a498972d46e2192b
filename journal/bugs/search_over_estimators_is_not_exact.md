# A scikit-learn search passed the check and was not exact

**Found by.** An independent test of the sites' engine.

**How it showed.** After a complete erasure, the audit failed an honest site, and a twin had other risks.

**Cause.** Only the `random_state` that `get_params` reaches was seeded. Estimators in a grid, and shuffled splitters, drew on NumPy's global generator. Boosted trees draw only above 10,000 rows, which is more than the check has.

**Fix.** `SklearnLearner` seeds that generator at each step. At a site the worker also seeds the generators of Python, NumPy and PyTorch for every learner. The check still scrambles them. The new test showed that `n_jobs` in a grid was out of reach too, so joblib runs sequentially.

**What else was weighed.** Walking grids and splitters would miss the next container. A new fingerprint would have stopped every installed learner and its erasures, so the new files stand for the old hashes.

**Cost.** Learners that use `tamsin.sklearn` retrain once. The package must be upgraded before the site, or that retraining is as inexact as before.

**Test.** In `tests/test_sklearn.py`, the grid, the shuffled splitter and the learner that draws only at a site all fail with d5d8d780. By hand, learners that d5d8d780 had installed completed erasures through a rolling upgrade.
