# After a year of erasures, a removal or a recovery deposed every leader

**How it showed.** With 730,000 erasures in the ledger, removing a hospital, emptying a site or recovering the ledger stopped every prediction and erasure for good.

**The cause.** A welcome carried all the receipts that the site might lack, and a removal sent all of that hospital's to every member. The leader worked them out in one step,
which took longer than it may be silent. Its successor began the same work from nothing.

**The fix.** Welcomes and removals carry no receipts. A site asks for the history a page at a time, by showing the bookmark of the last page on its disk, so a new leader goes on from there.
A page has about 2,048 copies and is found by counting, without a search (`state/history.rs`). One write is followed by at most about 8,192 copies, whatever the number of sites.
A site gives them back about 8,192 to a call, reading as it goes (`site/restoring.rs`), and the leader skips those that another member has brought.
At the end of a halt, one write assigns 16,384 erasures to their holders (`Event::Assign`). Afterwards one completes as many (`Event::Judge`), and resolves about 4,096 linked identifiers.

**The tests.** `the_last_member_to_return_completes_a_long_history_in_steps`, `the_end_of_a_halt_assigns_the_restored_requests_in_steps_and_sends_none`, `neither_a_welcome_nor_a_removal_makes_the_leader_go_through_the_history_at_once` and `a_new_leader_goes_on_from_the_last_page_that_was_saved`
in `protocol/tests/leader/copies.rs`.

**The cost.** A site that has lost its disk serves before it has all the copies again, and is no second member for a withdrawal until it has all the links.
The ledger has two new kinds of event, which only a recovery of more than 16,384 erasures writes.

**What failed.** With the pages alone, a recovery of 730,000 erasures still did not end. Each hub counted its backlog for its health by going through every restored erasure,
and once that took longer than the pause between two counts, it did little else. Erasures that were complete before now leave the index that the count uses (`aging`), and nothing is counted in a halt.
The test is in `state/completions.rs`. That recovery then took 53 s, in a debug build on an overloaded machine.

**What still grows.** The first version after a recovery, and its fence, each mark every restored erasure in one step, and a welcome lists the site's whole roster.
With five years of requests (3.65 million, at 40 hospitals) that version took 4 s and a welcome 0.5 s, in a debug build on an overloaded machine. A call that gives back copies took 0.35 s at most.
The leader's pulse keeps it in office through such a step.

**Five years, with real processes.** At c40b160, a release build with 4 hospitals and 3 hubs took 3.65 million patients and erased them all, at a load average of about 50 on 32 cores. We ran this once.

| what | every member served again, and had for 6 s, after | takeovers | predictions refused at one site |
|---|---|---|---|
| the leader is killed | 9 s | 1 | none |
| a hospital is removed | 8 s | 0 | none |
| every hub is emptied, and the ledger recovered | 149 s | 0 | all, until then |

A new erasure was accepted after each. In the recovery a hub had up to 1.9 GB when we looked, and paused for about a second for each snapshot. We did not wait for the restored erasures to complete again.
Five years in five minutes need `site_quota_mib` raised: with the default, a first try had its loads refused from about 2 million on.

**Five years, with more hospitals.** At 855788f, a release build with 3 hubs took and erased the same 3.65 million patients, once for each size. The load average was 35 to 125, and most folders were in memory.
The figures are the time until every member had served again for 6 s or more. No leader was deposed, except the one that we killed, and a new erasure was accepted after each step that ended.

| what | 16 hospitals | 40 hospitals |
|---|---|---|
| the leader is killed | 8 s | 8 s |
| a site's disk is emptied | 9 s | 16 s |
| a hospital is removed | 7 s | 8 s |
| every hub is emptied, and the ledger recovered | 288 s | not seen to its end |

The site that we watched refused no prediction in the first three steps, and all until the recovery had ended. A hub had up to 2.8 GB, and a site's folder had about 1 GB, most of it the sealed copies and their spare.
At 40 hospitals those two files were one file under two names, so that the run would fit. We still had to stop it about 330 s into the recovery, when it passed the 35 GB of memory that we could give it. Takeovers were not counted for that step.

So we ran the recovery alone at 28 hospitals, with the same files. It took 265 s with no takeover, and a new erasure was then complete in 2 s. The time seems to follow the number of requests rather than that of hospitals.
