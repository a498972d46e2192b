# Killing root's audit left an erasure waiting

**How it showed.** A tester of the latest fixes ran a site with a Python learner as an ordinary user, audited it as root, and killed the audit's whole process group. The erasure stayed `fenced`, and the status blamed a machine that was not away.

**Cause.** The audit's workers left scratch folders in memory that only root could remove, and the site rightly waited for them to go.

**Fix.** [Root can no longer audit another user's site.](root_audit_follows_links.md) The site's own user can clear away whatever its audits leave. The test and the cost are those of that fix.
