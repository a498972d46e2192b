# An export that `train` made escaped the check of exactness

**Found by.** An independent test of the fixes to Python learners.

**How it showed.** A learner called `tamsin.sklearn.export` at the end of `train`, and returned those bytes later. Its pipeline was one that Tamsin refuses, but it passed `tamsin learner check`. Some real hours got another risk than the pipeline's own.

**Cause.** The worker collected the reasons why an export is inexact only while the learner's `export` ran. Anywhere else they were mere warnings.

**Fix.** It collects them during the whole step: `train`, `save` and `export`.

**Cost.** A learner that converts such a pipeline in `train` is refused even if it serves another.

**Test.** The case `KEEPS_ITS_EXPORT` of `tests/test_sklearn.py`. The finder's script failed before the fix, and passes with it.
