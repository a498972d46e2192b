# An erasure stayed open while a learner's own `train` raised

**Found by.** An independent reading of [the fix for a `build` or an export that raises](erasures_stay_open_when_build_or_export_raises.md).

**How it showed.** `train` raised on the three rows that an erasure had left, and was tried again for ever. So were an export's `RuntimeError` and a fit's `LightGBMError`. XGBoost's `ValueError` for want of memory cost a member instead, and an inexact export that `train` had made was served.

**Cause.** The worker judged an error by its type and place alone, and listened for inexactness only during `export`.

**Fix.** An error that speaks of memory, a file, a device or the installation is always tried again, also if it only caused the one that was raised. For any error that the earlier rule did not cover, a new learner must first train and export on 4,096 more made-up rows than the shard has. An outage or a shortage fails there too. As before, all of it must happen twice.
A shard whose `train` has raised keeps the reason as its state, so its later slices give no model either, as at a twin.

**What else was weighed.** Skipping the failed slice would serve a model that the learner never made, and nobody would be told. Our first version did so after a failed fit, and gave a learner with state an empty one to restore. The sample alone is no control, since its 64 rows need no memory.

**Cost.** Such an error costs two more trainings of a shard's size, and each retry of a lasting fault costs one. A passing fault that strikes twice, and spares the made-up rows each time, is taken for the records', and an audit then disagrees. A learner that fails on the made-up rows too counts as broken, and keeps its erasures open.

**Tests.** `tests/test_raising_learners.py`, and the case `KEEPS_ITS_EXPORT` in `tests/test_sklearn.py`. The errors of LightGBM and XGBoost are imitated there. They were seen to fail without the fix, but for the two cases of a passing fault in `train`, which guard against its excess.
