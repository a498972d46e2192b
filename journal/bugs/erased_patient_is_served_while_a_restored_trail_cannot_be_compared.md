# An erased patient is served while a restored trail cannot be compared

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of the fixes to restores, at 10bef0c2.

**How it showed.** Every node was restored, and the holder's disk was full. The version that had seen an erased patient answered.

**The cause.** [A restored site's wait](erased_patient_is_served_before_a_restored_trail_is_read.md) ends if the comparison fails.

**What was weighed.** Waiting on would let a full disk, or keepers that are down, stop every restored site's predictions, though nearly all of them have lost no erasure.

**The test.** [Its script](../../tests/known_bugs/fixed/erased_patient_is_served_while_a_restored_trail_cannot_be_compared.py) was an expected failure until the fix.
