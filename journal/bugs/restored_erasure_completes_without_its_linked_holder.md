# A restored erasure completed without its linked holder

**Found by.** An independent test of the fixes to restores.

**How it showed.** Every node was restored to before a link and an erasure. The erasure came back and was certified, while the hospital with the linked chart was down and still had it.

**The cause.** The two identifiers were restored as two persons.

**The fix.** The trail keeps whose request took each identifier along. Before it restores both, the site links them again if a hospital holds the linked one.

**What is left.** Another hospital's trail may restore one of the two first. Both are then erased, but neither erasure waits for the other. That needs [the receipts](restored_erasure_is_a_request_that_nobody_made.md) to be kept with the trail, and has no test.

**The test.** `test_a_restored_erasure_waits_for_the_holder_of_a_chart_whose_link_is_lost` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
