# A hub that is cut off keeps leasing after it was restored elsewhere

**Found by.** An outside test of hubs and sites under faults.

**How it showed.** The only hub stood at one of five hospitals, and both were cut off. The other four started the hub's backup on another machine, which needed no `tamsin recover`. They reported an erasure of the first hospital's patient as `fenced`. Four leases later, that hospital still answered from the model that had seen the patient. With the old hub switched off, it did not.

**The cause,** as read from the code. A leader renews the lease of a site that still holds one, without any keeper, so that predictions outlast an outage of the keepers (rule 2 in `crates/hub-rules/src/recovery/continuity.rs`). The restored hub assumes that every earlier lease ends within one lease. Each rule is sound only without the other. The runbooks tell the operator to switch the old machine off only where there are several hubs.

**It is open.** No fix has been tried. A hub that knows itself to be a copy could withhold `fenced` while a holder is absent, until an operator states that the old hub is off. Or a lone hub could stop granting leases once it has heard under half of the hospitals for a lease, which would weaken promise 73.

**The test.** [Its script](../../tests/known_bugs/ledger/cut_off_hub_keeps_leasing_after_its_restore_elsewhere.py) is an expected failure.
