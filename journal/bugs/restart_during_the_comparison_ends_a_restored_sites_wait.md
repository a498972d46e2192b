# A restart during the comparison ends a restored site's wait

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of the fixes to restores, at 10bef0c2.

**How it showed.** Every node was restored, and a holder with 60,000 earlier requests restarted while it compared its trail. The version that had seen an erased patient gave about 400 more risks.

**The cause.** The site notes its folder as current once it has purged, and a start from a current folder does not wait.

**What was weighed.** That note could wait for the comparison. It did in our first form of [the wait](erased_patient_is_served_before_a_restored_trail_is_read.md), under which an erasure named a sound hospital as unsure after an upgrade. A second note on disk has not been built.

**The test.** [Its script](../../tests/known_bugs/fixed/restart_during_the_comparison_ends_a_restored_sites_wait.py) was an expected failure until the fix.
