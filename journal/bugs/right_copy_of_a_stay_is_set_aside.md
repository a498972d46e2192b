# The right copy of a stay was set aside

**Found by.** An outside test of [the rule for erased stays under linked ids](../decisions/an-erased-stay-under-a-linked-id.md), which had caused it. No release has it.

**How it showed.** A copy that was stored before the other's erasure left the model at the merge, and got a draft whose approval would have erased the last copy. That happened in three ways:

- It was loaded while the request was a draft, or after that was cancelled.
- It had come after the erasure of a stranger's copy, and a duplicate under a linked id was erased later.
- It was sent again after the disk was lost.

**The cause.** The trail noted a latecomer with its name alone, and so any later erasure of that name counted. We had judged those cases harmless, since a draft loses nothing. But the promise is that such a copy is untouched.

**The fix.** A latecomer is noted with the very stays that are erased when it comes, and only those count. A missing patient's stay is no latecomer if a load had reported it as a duplicate of the erased one.

**The test.** `test_a_copy_that_was_stored_before_its_namesakes_erasure_remains` in `tests/test_returned_stays.py`.

**The cost, and what is left.** An id that is erased under more than 64 patients makes no latecomer, and an erased stay has at most 64. Without that, erasing one stay `100` made a latecomer of 100,000 patients' stays, and the trail ten times as long. A lost copy that no load had reported as a duplicate still gets a draft, since nothing shows that it came first.

**More finds of that test,** all fixed:

- Each of one patient's latecomers copied the list of them all, so 10,000 held up a prediction for 9 s. Each patient is now looked at once.
- A site that had lost its disk could not try new stays on an earlier release's erasures, since it found their patients by their frames. It now finds them on its roster.
- A limit on age passed over every stay in an open draft, and so kept one that was set aside. It no longer waits for the site's own drafts.
- A stay that left for its age was known only by its stored spelling. The likeness of its id, which covers capitals and zeros, is now a name too.

`test_a_limit_on_age_leaves_a_name_and_takes_a_stay_that_is_set_aside` shows the last two.
