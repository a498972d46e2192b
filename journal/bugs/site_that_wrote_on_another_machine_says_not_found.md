# A site that wrote on another machine says that it stored nothing

**Found by.** An outside test of the operator's tools.

**How it showed.** A site crashed during a first load, and was moved to another machine. That machine stored the patient and died before it answered. The site went back to its old machine, and her erasure said `not_found`, while the other disk had her records.

**The cause.** The old machine keeps [its note that it stored nothing](../decisions/where-nothing-stored-is-kept.md) unless the ledger shows another run. A run joined the ledger only when it asked for a lease, and it could store a load before that.

**The fix.** The leader has a run join in the entry that answers its first load's check. The load goes on once the keepers have that entry.

**Why it was taken back once.** With the same fix, commit 9c5eab82 failed at seed 60 of the simulator's resumed hubs: a site had records of a patient who was said to be purged. We replayed that commit and traced the seed.

| time | what happened |
|---|---|
| 2.9 s | Entry 8 took a request for a patient whom nobody held, so it was complete at once. No keeper had saved it, and no client was told. |
| 3.0 s | The hubs were resumed from before that entry. The only site that had it stayed down. |
| 13.3 s | The other two keepers, a quorum, had saved an enrolment of that patient, and the load went through. No lease had been granted yet. |

That is within the guarantees, since nothing that was reported was lost. The judge lets go of a step that nobody could be told once resumed hubs go on, but it saw that only in their first lease. It now also sees it in the first load that they let through. Whatever a leader was free to report still binds. The fix had only led the seed there.

**The tests.** `a_run_that_has_asked_for_no_lease_is_in_the_ledger_before_it_may_store_a_load` in `crates/hub-rules`, and [the script](../../tests/known_bugs/fixed/overload/site_that_wrote_on_another_machine_says_not_found.py), which must win a race to show the bug.

**The cost.** A load that overtakes its run's first lease waits for one write to the ledger.
