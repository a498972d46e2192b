# The hubs waited for a newcomer that never heard of its admission

**How it showed.** `tamsin-lab simulate --seed 9027238` ended with "the faults are long over, but site-1 has no session". It was one of two failures in 50,000 fresh seeds.

**Cause.** The ledger admits site-3, and every node dies before the newcomer hears so. The next leader takes the ledger for a copy, and so [waits for every member](../../docs/guarantees.md#if-the-ledger-is-lost).
Site-3 is one. It cannot start until its application is answered, and a leader that waits answers none. Only `tamsin recover --without` ended that.

**Fix.** Running `tamsin join` again ends the wait. Its application says whether a site has ever run with its key. If none has, the newcomer has seen no entry and can show no loss, so the leader counts it as heard, as it would a site with an empty disk.
It does not if the ledger lists a patient at that site. The application is still answered only once every other member is heard, so a lost removal returns first. The newcomer holds everyone until its site has started.

A recovery from a loss that was really shown still waits for such a newcomer, and names it, until its operator passes `--without`.

**Test.** `doubts::a_newcomer_that_never_heard_of_its_admission_*` in `crates/protocol/tests/leader`, which failed before the fix. The simulated newcomer now says that it has never run, as the real one does.
The model's checks are unchanged: no recovery may begin without a rollback.

**Cost.** None.
