# A refused load spoiled the keepers' copy of a removed hospital's roster

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** The hub was stopped for its backup while a load waited, so the load got 503, and its site later took the patient off its roster. That hospital was removed and switched off. After the hub was restored from the backup and recovered, no erasure completed, not even of a patient whom that hospital never held.

**The cause.** `Parts::take_if_whole` in `crates/protocol/src/hub/recovery/returning_rosters.rs` only adds to the ledger's roster. That still has the patient whose `Unenrol` is lost, so the root never matches.

**The fix.** While the roster is unknown, the leader also takes off it the patients whom the copy lacks, and of whom nothing is confirmed or owed. The result must have the signed root, as before.
We did not settle for a ledger that merely has all of the copy. Nobody has signed that longer roster, and the erasure of the refused patient would wait for a hospital that never held her.

**What is left.** If the copy comes back only after the halt, and the refused patient has been erased by then, the roster stays unknown until its hospital runs. That is by reading.

**The tests.** `a_ledger_that_ends_during_a_refused_load_gets_the_final_roster_too` in `crates/protocol`, and [its script](../../tests/known_bugs/fixed/refused_load_spoils_the_keepers_copy_of_a_removed_roster.py). Both were seen to fail without the fix.
