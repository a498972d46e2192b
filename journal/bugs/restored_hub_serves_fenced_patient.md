# A restored hub served a fenced patient

**How it showed.** An erasure was acknowledged and fenced. The lone hub was then restored from a backup while the sites that had seen the erasure were down.
The request was 404 at the remaining site, and the patient's model served again.

**Cause.** The hub knew that its folder was a copy, but used that only to hold back `complete`. After one lease it welcomed whoever was there.

**Fix.** A hub whose folder is a copy writes `Restored` into the ledger as it takes the lead. Whoever leads then welcomes nobody until it has heard every member
(`hub/survey.rs`). The sites' status names those that are awaited. If all are heard and none shows a loss, the wait ends with no operator and no new epoch.
`tamsin recover` turns the wait into an ordinary halt, from which `--without` excuses a site; the new epoch keeps the two histories in order.
A first start is no copy. Nor is a hub with an etcd member, which either catches up from a quorum or [founds the ledger anew](stale_survivor_completes_early.md).

**Tests.** `doubts` in `crates/protocol/tests/leader`, and `recovery::a_restored_hub_answers_nothing_*`. They replace a test that demanded `fenced` of a copy.
Three tests that need two histories to run side by side now roll the hub back in place, since a copy no longer goes on by itself.

**Cost.** After a restore, or after `data/` is moved to another disk, one member that is down stops all predictions and requests until it is back or an operator
goes on without it. Once it is left out, no erasure completes until it returns. The ledger has new kinds of event, which an older hub cannot read.
