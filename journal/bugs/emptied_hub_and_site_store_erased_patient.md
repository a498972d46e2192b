# An emptied hub and site stored an erased patient

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** The machine with the hub and one of two hospitals lost its disk and rebooted. The two began a new ledger, and the next load stored an erased patient.

**The cause.** A first start used nothing up, so the loss of everything had the same bytes.

**The fix.** `tamsin init` puts a permit in each hub's `data/`, which the hub deletes with the first entry (`node/src/permit.rs`). Without one, an empty ledger counts as restored, and waits for every founder. The simulator no longer excuses a ledger that is rolled back to nothing.

**What else was weighed.** A mark beside the keys is missing from an early backup of them. A permit that knows its own inode would be void in every folder that is copied to its machine, so the slowest founder would hold up each real founding. A flag or a command would be a further step for every newcomer.

**The cost.** A first start more than seven days after `init`, or with `data/` emptied, waits for every founder or for `tamsin recover --nothing-restored`. Within those days, hubs that are rebuilt from a whole copy of their new folders still begin anew.

**The test.** `test_an_emptied_hub_and_site_on_a_rebooted_machine_do_not_begin_anew`.
