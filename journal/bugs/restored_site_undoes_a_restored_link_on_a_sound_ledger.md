# A site that lost its disk put a sound link in doubt

**Found by.** An independent test of the fixes to restores.

**How it showed.** A site withdrew a link and lost its disk within a second. Another hospital restored the link. Once the site was back, an erasure left the linked chart behind a draft.

**The cause.** The site showed the hubs every call beyond the ledger's mark, even one that it had just got back from the ledger's deposits.

**The fix.** By [the rule for restored trails](../decisions/which-calls-has-the-ledger-lost.md), a deposited call is not lost.

**The test.** `test_a_site_casts_no_doubt_on_a_ledger_that_has_lost_nothing` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
