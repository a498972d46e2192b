# A site that wrote on another machine said that it had stored nothing

**Found by.** A reading of [where "nothing stored" is kept](../decisions/where-nothing-stored-is-kept.md). An outside test of the operator's tools then showed it on real processes.

**How it showed.** A site died during a patient's first load. Its folder was moved to another machine, which wrote her records and died before it answered. The site went back to its first machine, and her erasure said `not_found`.

**The cause.** A site drops what it knows of unwritten patients once another run has joined the ledger. But a run joined only when it asked for a lease, and it could store a load before that.

**The fix.** The leader has a run join in the entry that answers its first load's check, if it has not joined yet.

**The test.** `a_run_that_has_asked_for_no_lease_is_in_the_ledger_before_it_may_store_a_load` in `crates/hub-rules`. The outside test's script failed before the fix and passes with it.

**The cost.** A load that overtakes its run's first lease waits for one write to the ledger.
