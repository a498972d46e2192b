# The upgrade from 9c4fe45 stopped every Python learner

**How it showed.** A tester of the operator's tools followed the runbook's upgrade in a federation with a Python learner. No member trained again, and every erasure of a held patient stayed `fenced`.
With `--no-base` nothing was served. The status said that the learner had changed, and only a change of model ended that.

**Cause.** A model spec pins a hash of the package's training code. Since 9c4fe45 the worker's greeting had gained a field and `learner.py` some comments, and both files are in that hash. No test noticed.

**Fix.** Neither change can alter a checkpoint, so the package reports the hash of 9c4fe45 for exactly the present text of those files (`_TRAINS_ALIKE` in `fingerprint.py`).
Any other text has a hash of its own, as before, and the sample model still pins the bits.

**Test.** `test_the_package_has_the_fingerprint_that_the_model_specs_of_9c4fe45_pin` in `tests/test_learner_check.py`. It fails with any further change to those files, so that its author must decide whether training has changed.

**Cost.** A federation that was founded by an unreleased build between the two must change its model once.
