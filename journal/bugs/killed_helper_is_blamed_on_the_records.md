# A learner's killed child was blamed on the records

**Found by** an independent test of Python workers.

**How it showed.** A learner ran a child process whose memory grew with the longest stay. A passing shortage killed it twice. The erasure completed without the member, and an audit failed the honest site.

**The cause.** [An earlier fix](erasure_stays_open_while_own_train_raises.md) did not know a killed child as a fault of the machine. Its made-up stays all had 16 hours, so the shortage spared them.

**The fix.** A child's death by a signal, a timeout and a broken pool are always tried again. The made-up rows have a stay at least as long as each of the shard's.

**The cost.** If the records make a child crash or overrun every time, or the learner raises on a stay's great length, the erasure stays open until the learner is mended.

**The tests.** `test_a_helper_that_is_killed_or_late_is_a_fault_of_the_machine` and `test_a_shortage_that_strikes_only_long_stays_costs_no_member` in `tests/test_raising_learners.py`, which were seen to fail.
