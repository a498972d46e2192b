# A second withdrawal was not named, and a resend erased a stranger

**Found by.** A test of restores and the runbooks, on 50c21acd.

**How it showed.** The backup had a link as withdrawn. One hospital then restored it, and another withdrew it again. After every node was restored, only the first was asked to send its call again, and an erasure then took the stranger.

**The cause.** The hubs named a lost withdrawal only if they had a link for it to take back.

**The fix.** Unless a recovery has followed, they name every lost withdrawal of a sender who speaks for more than its own hospital. The runbook says to send withdrawals last. A link to an erased id also waits for an officer if its pair has ever had a withdrawal in doubt, so the resend itself erases nobody.

**The test.** `test_a_second_withdrawal_is_named_and_the_restoration_that_it_overruled_erases_nobody` in `tests/test_restored_trails.py`. It failed before the fix.
