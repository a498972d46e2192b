# A hub that is cut off keeps leasing after it was restored elsewhere

**Found by.** An outside test of hubs and sites under faults.

**How it showed.** The only hub stood at one of five hospitals, and both were cut off. The other four started the hub's backup on another machine, which needed no `tamsin recover`. They reported an erasure of the first hospital's patient as `fenced`. Four leases later, that hospital still answered from the model that had seen the patient. With the old hub switched off, it did not.

**The cause.** A leader renews the lease of a site that still holds one, without any keeper, so that predictions outlast an outage of the keepers. The restored hub assumed that every earlier lease ends within one lease. Each rule is sound only without the other.

**The fix.** A hub notes the machine and the folder in which it runs. If it starts a ledger elsewhere, it writes `Moved`, and no fence is written until each hospital has signed one of its heads, or an operator runs `tamsin recover --old-hubs-off`. [The decision](../decisions/a-hub-that-has-moved.md) has the other options.

**The tests.** [`old_hubs`](../../crates/hub-rules/tests/leader/old_hubs.rs) runs the rules, and has the old behaviour as its control. [The script](../../tests/known_bugs/fixed/cut_off_hub_keeps_leasing_after_its_restore_elsewhere.py) runs the case on real processes.

**The cost.** After a restore on another machine, one hospital that stays away holds up every fence until an operator speaks. A hub's folder gains the file `place`, and the ledger two events.
