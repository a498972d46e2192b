# A request is saved before its records go

**The problem.** `chaos::losses_that_the_hubs_or_the_sites_cannot_see_break_no_promise` failed once in CI. After `restore-ledger-unseen`, site-3 said `records_missing` in one status out of 918, although its disk had never been touched. Only the verdict was left of that run.

**It was a real loss, and the alarm was right.** A holder that heard of an erasure did two things at once. Its engine overwrote the patient's frame, and another thread wrote the request's receipt to the recovery log.
The hub tells holders before any keeper has the request, so that they work while the keepers save. So for a moment the hub's disk had the only copy of a request whose records were already gone.

That fault kills a quorum of keepers, which among four hospitals is sites 1 to 3, and then puts back an earlier copy of the hub. If site-3 dies in that moment, the recovered ledger lists the patient as held, and the site lacks her.
The request was never acknowledged, so its client sends it again, which ends the alarm. That fits a single bad status, from a new process that was connected and had no lease yet. A client that gave up would have left the records lost until the hospital sent them again.

**Wrong guesses.**

- *The known false alarm after a reboot.* That one is an unknown loss, which only a write-off ends. The run made none, and yet its alarm ended.
- *A passing state between a welcome and its check.* The welcome sets the disk against the ledger before any status can be read.
- *A frame torn by the kill, and reported as damaged.* A torn frame is never indexed, so nothing reports it.

**The runs.** Chance did not bring it back: on the code that had failed, 5 runs of the test and 3 runs of 120 s with that fault alone all passed, on eight shared cores. So this is the cause by inference, and not by that run's logs.
`test_a_crash_and_a_lost_ledger_cost_no_records_of_a_request_that_nobody_saved` in `tests/test_disks.py` forces the order, by making the log's write hang. It failed at its first run with `records_missing` and 304 of 312 records, and passes with the fix.

With the fix, the commands of all 19 tests in `tools/lab/tests/lab/chaos.rs` ran once each, two at a time on eight shared cores, at a load of 50 to 120. All kept every promise.

The simulator could not see this. It excuses the loss of any patient whom some ledger once accepted for erasure, even one that was lost.

**The options.**

| option | verdict |
|---|---|
| Have the judge excuse a patient with an unanswered request | It would weaken `records-kept`: records that got 200 would be gone with nothing to show why. |
| Tell holders only once the keepers have saved | Every fence would wait for a round trip and a sync, and none would happen while the keepers are down. |
| Start the whole erasure only once the receipt is saved | It is the simplest, but every fence would wait for the log, and a hung log would keep a patient in the model. |
| Let a purge job start only if every receipt is saved | In a steady stream there is always a newer receipt, so no job would start. |
| **The store waits for the log just before it destroys a frame** | Chosen. |

The store waits in three places: before it overwrites erased frames, before upkeep deletes a segment, and before a chart is written again without a stay. The patient leaves the model as early as before. A stay's fence does wait, since its shard is retrained from the new chart.
The wait costs at most one durable save of the log for each purge job, and none if a page or a client's request has already made the receipts durable. We have not measured it, since the machine was too busy. If the log cannot be written, the purge goes on: a broken disk must keep no erased patient.

**A lead that is left.** A holder that was not connected learns what it owes from its welcome, which has no receipts. By our reading, the same loss and the same alarm follow if neither a keeper nor the asking site has the request, and the ledger is then lost.
Two tries among nine hospitals did not show it. In both, all seven keepers were down while the holder returned and purged, and in the second the asking site lost its disk with the hub. Neither ended with the alarm, and we did not trace why.
To rule it out, the welcome would have to bring the receipts that no quorum has saved, ahead of its listings and in parts.
