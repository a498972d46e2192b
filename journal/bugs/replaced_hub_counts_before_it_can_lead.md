# A replaced hub counted before it could lead

**Found by.** An independent test of hubs and keepers.

**How it showed.** Three hubs were replaced in turn, each once all three voted. The new ones were still building their databases when the old leader stopped, so nobody took over and predictions were refused.

**The cause.** A hub counted as voting once its archive had the ledger, but it claims the lead only when it has applied every entry.

**The fix.** The hub tells its ledger when it has not caught up since its start, or for two seconds (`Ledger::report_behind`). Its status then does not say that it votes, so it is neither counted nor chosen as a successor.

**What else was weighed.** A second count would have left the runbooks, the alerts and older sites with the misleading one.

**The cost.** `hubs_voting` is lower for as long as a database is rebuilt, though that hub's member does vote.

**The test.** `a_hub_that_is_too_far_behind_to_lead_does_not_count_as_voting`.
