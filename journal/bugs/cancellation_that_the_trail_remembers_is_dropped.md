# A cancellation that the trail remembered was dropped

**Found by.** An independent test of the fixes to restores.

**How it showed.** Every node was restored to before a link's draft was cancelled. The next repeat of the link erased the stranger.

**The cause.** Cancellations were not compared with the ledger.

**The fix.** The trail keeps the links of a cancelled draft, and the site shows them as lost withdrawals. The draft waits for an officer again, and no repeat approves it.

**The test.** `test_a_repeat_approves_no_draft_whose_cancellation_only_the_trail_remembers` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
