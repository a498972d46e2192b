# A refused load spoils the keepers' copy of a removed hospital's roster (open)

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** The hub was stopped for its backup while a load waited, so the load got 503, and its site later took the patient off its roster. That hospital was removed and switched off. After the hub was restored from the backup and recovered, no erasure completed, not even of a patient whom that hospital never held.

**The cause.** `Parts::take_if_whole` in `crates/protocol/src/hub/recovery/returning_rosters.rs` only adds to the ledger's roster. That still has the patient whose `Unenrol` is lost, so the root never matches.

**The fix.** None has been tried. The keepers' signed roster should replace the ledger's, or it should be enough that the ledger has all of it.

**The test.** [Its script](../tests/known_bugs/ledger/refused_load_spoils_the_keepers_copy_of_a_removed_roster.py) is an expected failure.
