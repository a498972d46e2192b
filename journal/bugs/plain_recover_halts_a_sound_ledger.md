# A plain `tamsin recover` halted a sound ledger

**Found by.** An independent test of recorded histories under faults.

**How it showed.** After a power cut, an operator ran the command while one hospital was still starting. Every site then said `records_missing`.

**The cause.** The hello says only whether an operator has consented, and the leader took any consent for leave to go on without the missing.

**The fix.** A site shows its consent only once it has trouble, and to a waiting leader only if the operator has named everyone who is awaited (`Core::shows_consent`).

**What else was weighed.** A new message could carry the names to the leader, but would not help beside a hub of the last release.

**The cost.** A consent that precedes the trouble costs one more connection.

**The test.** `test_a_recovery_that_leaves_nobody_out_does_not_halt_a_sound_ledger`.
