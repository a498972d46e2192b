# An emptied removed hospital is unsure although its roster has returned (open)

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** The ledger was lost, and the keepers gave back a removed hospital's signed roster. That hospital then started with an empty `data/`. From then on, erasures of other hospitals' patients named it in `unsure_sites`, and `tamsin verify` exited with 4. A write-off of all at that site ended this for later erasures.

**The cause.** Its welcome says `vouched: false` for a returned roster too (`knows_roster`). So the empty site notes an unknown loss, which the hubs heed although the roster is final and whole.

**The fix.** None has been tried. A removed hospital whose roster has returned should not be unsure.

**The test.** [Its script](../tests/known_bugs/ledger/emptied_removed_hospital_is_unsure_despite_its_returned_roster.py) is an expected failure.
