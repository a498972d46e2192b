# Erasing a stay named unrelated hospitals as unsure

**Found by** an independent test of upgrades.

**How it showed.** One hospital's erasure of a stay named another that had unexplained patients, so the command exited with 4.

**The cause.** Those hospitals were named in every completion.

**The fix.** A stay's completion names only the hospital that asked and its predecessors for that reason, since its erasure covers no others.

**The test.** `test_a_stays_erasure_is_unsure_only_of_its_own_hospital` in `tests/test_earlier_records.py`, which was seen to fail.
