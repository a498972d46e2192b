# The audit of a copy waited ten minutes and blamed the ledger

**Found by.** An independent test of 11bdb468.

**How it showed.** An audit of a Python learner on a copy of the site's folder never got past its first shard.

**Cause.** It waited for the site to list its worker, but a site looks only in its own `data/`.

**Fix.** The site tells the audit which readings it finds. If it does not find the audit's first, although that still exists, the folder is a copy and the audit waits for no listing. No erasure waits for such an audit, as before.

**Test.** `test_the_audit_of_a_copy_does_not_wait_for_the_site_to_list_its_workers` was seen to fail first.
