# A damaged archive let an abandoned ledger win

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** Three hubs were restored: two from present copies, one of which had a rotten byte, and the third from a longer backup of a ledger that a recovery had abandoned. The abandoned one won, and the federation halted.

**The cause.** One unreadable entry made an archive's epoch unknown, and then all archives were ranked by length alone, so that the damaged one could not lose to a part of itself.

**The fix.** A hub reads past damage for the last epoch that it can find. Since the damage may hide a later one, it also takes the epoch of each shorter archive that its own may continue (`ledger/src/etcd/loss.rs`). It waits only for shorter archives, so no two hubs wait for each other.

**What else was weighed.** Waiting for the scrub to mend the archive first would wait for ever if the damaged archive is the abandoned one, of which nobody has a copy.

**The cost.** None. One case is left: an abandoned archive that is damaged at the very entry where a shorter one ends still counts as continuing it. The hubs then wait, and `TamsinLedgerDamaged` fires, until that hub's `data/` is emptied. While a hub of d5d8d780 has a damaged archive, all follow the old rule, since they must choose alike.

**The test.** `rot_in_one_archive_does_not_let_an_abandoned_history_win`.
