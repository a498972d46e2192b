# A trail that a second restore merged dropped an erasure

**Found by.** An independent test of the fixes to restores.

**How it showed.** After a first start, a site was restored again, together with a newer trail. A complete erasure in that trail got 404.

**The cause.** A restored site compared only the events beyond the ledger's mark, which the first start had moved.

**The fix.** It now looks up every erasure that the merged events prove. After a restore from the mirror, that costs a lookup of all the erasures in the trail.

**The test.** `test_a_trail_that_is_merged_after_the_first_start_still_restores_its_erasures`.
