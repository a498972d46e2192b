# A restore after a late merge drops the trail's calls (open)

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** Every node was restored without one site's trail, and backed up again. Merging that trail brought back a withdrawal and an erasure. After a restore from the second backup, with the whole trail, neither came back: the erased patient was stored again, and an erasure crossed the withdrawn link. The status did say `requests_lost` and `withdrawals_lost`.

**The cause.** The second backup's mark is later than those events, and does not count them. Only `new_to_site` shows that, and `end_comparison` has emptied it. So `Returns::beyond` in `crates/office/src/returns.rs` passes them over.

**The fix.** None has been tried. After a restore, a mark that does not count all earlier events should witness none of them.

**The test.** [Its script](../tests/known_bugs/ledger/restore_after_a_late_merge_drops_the_trails_calls.py) is an expected failure.
