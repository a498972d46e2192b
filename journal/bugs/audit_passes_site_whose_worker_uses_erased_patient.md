# An audit with the site's own worker exited with 0

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** A worker that used a kept file passed an audit without `--worker`, and failed one with it.

**Cause.** The exit code ignored `members_on_trust`.

**Fix.** The audit uses [the verifier's rule](verify_passes_person_who_is_not_wholly_erased.md). It exits with 4, and `passed` is null.

**What else was weighed.** Refusing to audit without `--worker` would lose the checks that need no worker.

**Cost.** Only `--worker` gives 0 for a Python learner.

**Test.** The cheating worker in `tests/test_workers.py`. The finder's script passes. The test was not run without the fix.
