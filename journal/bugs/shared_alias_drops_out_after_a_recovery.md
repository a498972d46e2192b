# An alias that two stays shared dropped out after a recovery

**Found by** a reading of [a stay's aliases](../decisions/a-stays-aliases.md).

**How it showed.** After a recovery, the second stay's erasure counted one identifier fewer, and no longer waited for that alias.

**The cause.** A recovery finds aliases by their recorded cause, and each has only one.

**The fix.** The request of a stay that shares an alias is marked. Such a stay waits for all the aliases that its patient had by then, by one rule before and after a recovery.

**The cost.** Its `identifiers` can count aliases of the patient's other erased stays.

**The test.** `two_stays_keep_the_alias_that_they_share` in `crates/protocol/tests/leader/aliases.rs`. It was not run without the fix, and the bug was never shown on real processes.
