# A newcomer was killed before it had heard that its disk was whole

**Found by.** The check of promises, at seed 81101.

**How it showed.** A newcomer's first load got 200 two seconds after the founders had restarted, and it was killed at once. After the recovery it said `records_missing`, although it lacked nothing.

**The cause.** Its folder had no stamp, so it met the recovery like an emptied site. The record does not show which of two gaps it fell into. A hub says that a newcomer is whole only once a quorum has the history without it, and a load did not wait for that. And the stamp was written beside the load, not ahead of its answer.

Our first guess was that joining after an earlier recovery raises the alarm by itself. But an admission counts as a known roster, so it does not.

**The fix.** A newcomer's calls are answered only once it can be told that it is whole, so its first load cannot write before that. The first stamp goes through the recovery log's thread, ahead of every later answer.

**The test.** `a_newcomer_may_store_nothing_before_it_can_be_told_that_its_disk_is_whole` in `crates/hub-rules/tests/leader/keepers.rs`, and the check itself at that seed.

**The cost.** If so many keepers are behind that the quorum needs the newcomer's copies, its first load gets 503 until it has fetched them.
