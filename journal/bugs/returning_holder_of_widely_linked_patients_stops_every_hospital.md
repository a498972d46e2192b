# A returning holder of widely linked patients stopped every hospital

**Found by.** An outside test of the core at its limits.

**How it showed.** A holder was down while 1,800 persons of 64 ids were erased, and came back while the keepers lacked one request. Each hello cost the leader a step of 22 s, after which it cut the link. In 120 s the holder never caught up, and no request got its 202.

**The cause.** If the keepers lacked any request, a welcome brought the receipts for all that the holder owed. That is one for each of a person's 2,016 pairs, and no budget counted them. Over 3.3M overflowed the link.

**The fix.** The leader sends receipts only for the newest erasures, which a quorum may not have saved. They go ahead of the roster in parts of about 11,000, and count against the welcomes' budget.
It finds those erasures by subtracting the number of unsaved changes from the number of erasures. That errs towards too many, and needs no search.

**A bug that the fix bred.** After a lost ledger every erasure is unsaved, and none needs a receipt. The first version read them all again for each part of the roster, so a site with 800,000 had not been welcomed after 90 s. Each is now read once, on several threads.

**The test.** `a_holder_that_returns_gets_receipts_in_short_steps_and_only_for_what_the_keepers_lack` in `crates/hub-rules/tests/leader/budgets.rs`, and [the script](../../tests/known_bugs/fixed/overload/returning_holder_of_widely_linked_patients_stops_every_hospital.py). On a busy machine the holder then caught up, and the longest step took 0.2 s.

**What it costs.** A returning holder has no receipt for a request that a quorum has saved. That was so already whenever the keepers had every request.
