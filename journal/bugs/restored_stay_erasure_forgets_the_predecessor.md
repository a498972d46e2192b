# A stay's restored erasure forgot the predecessor

**Found by** an independent test of [a stay's aliases](../decisions/a-stays-aliases.md).

**How it showed.** Every node was restored to before a successor was sent a stay that it had since erased. The erasure returned from the trail and completed, but the old site had the stay again.

**The cause.** The trail had only the stay's own id. Its aliases were in the frame and in the ledger, and both went back.

**The fix.** The hubs tell a successor a stay's aliases along with its erasure, and the line that proves the erasure keeps them. The restored request takes them along. A line that was written before this fix has none.

**What else was weighed.** A repeated request could add the missing alias, but that gives a complete erasure a new identifier, and still needs somebody to ask.

**The test.** `test_a_stays_erasure_that_the_trail_restores_reaches_the_predecessor`, which we saw fail first. The script that found the bug now passes.
