# Late links to widely linked patients stopped every hospital

**Found by.** An outside test of the core at its limits.

**How it showed.** An index sent 1,000 pairs, each with a further id for an erased person of 63. Every try cost the leader a step of 10 s and got 503, and another hospital's requests were refused for 66 s.

**The cause.** The reply to a link brought the sender a receipt for every request and pair of each erased person that it touched. Unlike a list, a call of few links is never cut.

**The fix.** The rule of [a returning holder](returning_holder_of_widely_linked_patients_stops_every_hospital.md) applies here too. The sender gets its own links, and a whole person only if a quorum may lack that person's request, or if the reply acknowledges it.
At first we left out that last case. The simulator's seed 200000032 then had an emptied site acknowledge an erasure of which it had no receipt.

**The test.** `late_links_bring_no_receipts_for_the_persons_whom_the_keepers_have` in `crates/hub-rules/tests/leader/budgets.rs`, and [the script](../../tests/known_bugs/fixed/overload/late_links_to_widely_linked_patients_stop_every_hospital.py). The links then got 200, and nothing was refused. One step still took 3.4 s on a busy machine, which we did not trace.

**What it costs.** The sender of a late link no longer has a spare copy of the earlier request. The keepers, the asker and the holders have theirs.
