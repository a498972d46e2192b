# The restored erasure of one who left a registry gets a new deadline

**Found by.** An independent test of restores.

**How it showed.** A patient was erased by a registry's list, and left the next one. After a restore of every node, her erasure had a new `accepted_at`.

**The cause.** Lost departures are asked for before the trail's vouchers are read.

**What was weighed.** Asking for them later would name some as lost requests meanwhile.

**The fix.** The vouchers are read first, and the departures are sent with them.

**The test.** [Its script](../../tests/known_bugs/fixed/restored_erasure_of_one_who_left_a_registry_gets_a_new_deadline.py), which failed before the fix.
