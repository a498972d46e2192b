# An emptied removed hospital was unsure although its roster had returned

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** The ledger was lost, and the keepers gave back a removed hospital's signed roster. That hospital then started with an empty `data/`. From then on, erasures of other hospitals' patients named it in `unsure_sites`, and `tamsin verify` exited with 4. A write-off of all at that site ended this for later erasures.

**The cause.** Its welcome says `vouched: false` for a returned roster too (`knows_roster`). So the empty site notes an unknown loss, which the hubs heed although the roster is final and whole.

**The fix.** The leader takes no note of an unknown loss from a removed hospital whose roster it has, and ends such a note when the roster returns. The site itself still says `records_missing`, which is true.

That is sound only if a copy names everybody. A hospital can be unsure already when it is removed, and a recovery from the copy used to forget that. So the keepers now get no roster of an unsure hospital until it has written its loss off.

**The cost.** If the ledger is lost before that write-off, every erasure waits until that hospital has run once, as under d5d8d780.

**The tests.** `an_emptied_removed_hospital_is_sure_*` and `the_roster_of_a_hospital_that_is_unsure_*` in `crates/protocol`, and [its script](../../tests/known_bugs/fixed/emptied_removed_hospital_is_unsure_despite_its_returned_roster.py). All were seen to fail without the fix.
