# The audit of a copy signed a failure after a later load

**Found by.** An independent test of audits and of candidates' readiness, at 06b20d1d.

**How it showed.** An honest site took a load after its folder had been copied. The audit of that copy signed that the site had failed.

**The cause.** Any difference counted as a fault while the site was at rest.

**The fix.** A copy that differs gets no verdict and no report, and the audit exits with 4.

**What it costs.** Whether the folder is a copy is the site's own word. A dishonest site can thus turn a signed failure into no verdict, as it can by claiming to be busy, but never into a pass.

**The test.** [Its script](../../tests/known_bugs/fixed/audit_of_a_copy_signs_a_failure_after_a_later_load.py), which failed without the fix.
