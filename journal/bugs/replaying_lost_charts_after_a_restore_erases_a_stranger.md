# Sending lost charts again erased a stranger

**Found by.** An independent test of the fixes to restores.

**How it showed.** A mistaken merge, its correction and the patient's erasure were all lost in a restore. The site restored the erasure, and the operator sent both charts again. The first erased the stranger.

**The cause.** The hubs doubted only those merges and numbers that the ledger still had.

**The fix.** They also doubt those that one lost version has and a newer one lacks. A chart that brings one of them back leads to a draft.

**What is left.** A lost version with a wrong date of birth counts again from its resend until that of its correction. That rests on reading, and has no test.

**The test.** `test_sending_lost_charts_again_follows_no_merge_that_a_later_one_undid` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
