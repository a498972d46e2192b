# A learner that caught its fit's error stopped for good after the upgrade

**Found by.** An independent test of the operator's tools. No release had the bug.

**How it showed.** A scikit-learn learner of d5d8d780 fell back to a plainer pipeline when its fit raised `ValueError`. After the upgrade it failed on the sample before every run, so nothing trained and no erasure completed. Its file could not be edited, since the model spec pins it.

**Cause.** [The fix for a fit that raises](erasures_stay_open_when_pipeline_raises_on_few_cases.md) turned the error into one of our own, inside a method that learners call. The learner's `except` no longer matched.

**Fix.** The error is only marked, and is raised again as it is. The worker looks for the mark if the error reaches it.

We then read every change to the pinned files since d5d8d780 for what a learner's own code could notice, and mended two more.

- `SklearnLearner.train` [seeded NumPy's global generator](search_over_estimators_is_not_exact.md), and so overwrote a seed that the learner's own `train` had just set. Such a learner would have made another sample, and stopped too. The worker now seeds it before it calls `train`.
- [An inexact export](listed_pipeline_serves_other_risks.md) was a warning that the worker made an error. A learner that silenced warnings in its `export` passed the check. The worker now collects the reasons in a list.

Installed learners keep their fingerprints.

**What else was weighed.** Making our error a `ValueError` would have missed learners that catch any other kind.

**Tests.** In `tests/test_sklearn.py`, the cases with `FALLS_BACK`, `SEEDS_ITSELF` and `QUIET_EXPORT`.
