# A kept removal lost the removed hospital's erasures

**Found by.** An independent test of the fixes in 4227b80b.

**How it showed.** A hospital erased a patient, and was removed. Every node was restored from before both. The removal came back, but the erasure got 404, and the hospital had her records again.

**The cause.** The removal returned before the hospital's trail was compared with the ledger, and a removed hospital makes no comparison.

**The fix.** We [undid that change](restore_of_every_node_undoes_a_removal.md). We first wrote a way for a removed hospital to give back erasures that have vouchers. We dropped it untested, since withdrawals have none.

**The test.** [Its script](../../tests/known_bugs/fixed/kept_removal_silences_the_removed_hospitals_trail.py) was seen to fail without the fix.
