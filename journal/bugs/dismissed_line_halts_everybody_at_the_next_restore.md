# A dismissed line halted everybody at the next restore

**Found by.** An outside test of the operator's tools.

**How it showed.** An officer dismissed a lost withdrawal. A later restore of that one site halted a sound ledger for the same line.

**The cause.** The decision lived only in memory, and the reader of the trail passed over the line that records it.

**The fix.** The reader leaves out each withdrawal and cancellation that a later line has dismissed. That line names it by its action and its time, as it did in 0718e156.

**The test.** `test_a_dismissed_withdrawal_halts_nobody_at_the_next_restore` in `tests/test_restored_trails.py`, which failed before the fix.

**The cost.** None.
