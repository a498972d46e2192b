# The audit of a changed learner said to try again for ever

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** A site's learner no longer matched its fingerprint, and every audit exited with 3.

**The cause.** [Our fix for killed workers](audit_whose_worker_is_killed_exits_as_if_the_site_had_failed.md) at first took every failure of training for a passing one.

**The fix.** The audit tries again by itself, once, and then exits with 4.

**The test.** [Its script](../../tests/known_bugs/fixed/audit_of_a_changed_learner_says_to_try_again_for_ever.py), which failed without the fix.
