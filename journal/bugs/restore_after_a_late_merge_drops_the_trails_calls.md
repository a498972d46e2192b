# A restore after a late merge dropped the trail's calls

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** Every node was restored without one site's trail, and backed up again. Merging that trail brought back a withdrawal and an erasure. After a restore from the second backup, with the whole trail, neither came back: the erased patient was stored again, and an erasure crossed the withdrawn link. The status did say `requests_lost` and `withdrawals_lost`.

**The cause.** The second backup's mark is later than those events, and does not count them. Only `new_to_site` shows that, and `end_comparison` has emptied it. So `Returns::beyond` in `crates/office/src/returns.rs` passes them over.

**The fix.** If the trail has more events up to the mark than the mark and the known merges account for, that mark witnesses none of them. The site then goes by the last earlier mark that counts all, and by its deposits. Registries' lists are compared from the same place.

**The cost.** A site with a mirror makes no deposits, so it may then show the hubs every call that it ever took. Old withdrawals that others have overruled lead to drafts, and old refused requests are named as lost.

**The test.** `test_a_backup_from_before_a_late_merge_hides_nothing_of_that_trail` in `tests/test_restored_trails.py`. It failed before the fix, with a mirror and without.
