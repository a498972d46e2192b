# The right copy of a stay was set aside

**Found by.** An outside test of [the rule for erased stays under linked ids](../decisions/an-erased-stay-under-a-linked-id.md), which had caused it. No release has it.

**How it showed.** A copy that was stored before the other's erasure left the model at the merge, and got a draft whose approval would have erased the last copy. That happened in three ways:

- It was loaded while the request was a draft, or after that was cancelled.
- It had come after the erasure of a stranger's copy, and a duplicate under a linked id was erased later.
- It was sent again after the disk was lost.

**The cause.** The trail noted a latecomer with its name alone, and so any later erasure of that name counted. We had judged those cases harmless, since a draft loses nothing. But the promise is that such a copy is untouched.

**The fix.** A latecomer is noted with the very stays that are erased when it comes, and only those count. A missing patient's stay is no latecomer if a load had reported it as a duplicate of the erased one.

**The test.** `test_a_copy_that_was_stored_before_its_namesakes_erasure_remains` in `tests/test_returned_stays.py`.

**The cost, and what is left.** An id that is erased under more than 64 patients makes no latecomer. A lost copy that no load had reported as a duplicate still gets a draft, since nothing shows that it came first.

**Two more finds of that test.** Each of one patient's latecomers copied the list of them all, so 10,000 held up a prediction for 9 s. Each patient is now looked at once.
And a site that had lost its disk could not try new stays on an earlier release's erasures, since it found their patients by their frames. It now finds them on its roster.
