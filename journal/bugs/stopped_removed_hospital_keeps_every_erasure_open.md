# After a lost ledger, a stopped removed hospital kept every erasure open

**Found by.** An independent test of the fixes to hubs and keepers.

**How it showed.** A hospital was removed and stopped its site, and the ledger was then lost. Erasures were fenced, but none completed until that site had run once.

**The cause.** Only the ledger and the hospital had its roster, and a site whose roster is unknown may hold anyone.

**The fix.** Once a quorum has saved the removal, the roster and the hospital's signature of its root join the history that the keepers save (`protocol/src/state/removed_rosters.rs`). Their bookmarks count it among the requests, so no site needs a new format.
A recovery puts it together again, and trusts it if it has that root. The hospital still vouches if it ever runs, and gives back its checksums as before.

| what else was weighed | why not |
|---|---|
| Do not wait for a removed hospital. | Erasures of its own patients would be complete while it has their records. |
| Have the keepers save only the root. | It helps only if the ledger has lost the removal and none of the roster. Without proof that a quorum had saved the removal, [it was unsound](../decisions/a-recovery-that-forgets-nobody.md#wrong-guesses). |

**The cost.** By our estimate each keeper saves 17 bytes a patient, and replies wait until a quorum has fetched those.

**What still waits for the hospital.** All erasures do if the ledger was lost before the keepers had the roster, or if the leader changes between getting it back and writing it. A roster of over two million patients is not copied, since it must return in one entry.

**The tests.** `removed_rosters` in `crates/protocol`, and `test_a_recovery_does_without_a_removed_hospital_that_is_switched_off`. Both were seen to fail without the fix.
[A script](../../tests/known_bugs/fixed/stopped_removed_hospital_keeps_every_erasure_open.py) checks the fix on real processes.
