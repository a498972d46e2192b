# An audit whose worker was killed exited as if the site had failed

**Found by.** An independent test of audits and of candidates' readiness, at 06b20d1d.

**How it showed.** The audit's trainer was killed, and the audit of an honest site exited with 1.

**The cause.** Only unlike hardware counted as nobody's fault.

**The fix.** The audit retrains once more. A second failure gives no verdict and exit code 4. A worker that does not even start still gives 1, with no report, since that is what a mistyped `--worker` looks like.

**The test.** [Its script](../../tests/known_bugs/fixed/audit_whose_worker_is_killed_exits_as_if_the_site_had_failed.py), which failed without the fix.
