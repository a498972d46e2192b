# A draft of a rewritten number gained the real patient

**Found by.** A lead from [the tests of 84abcf5a](../reviews/outside-tests-of-84abcf5a.md#leads), which we then showed on real processes.

**How it showed.** A list that named only `412345.0` waited for a second person. An index then sent a link of `412345`, which also joined those two. The review showed two further pseudonyms, and its approval erased the real patient.

**The cause.** A request is refused for such a link, but the check needs the ids as they were written. A draft has only pseudonyms.

**The fix.** The draft keeps the pseudonyms of those real numbers. Its approval gets 422 while it would erase one.

**The cost.** Somebody must withdraw that link before the draft can be approved. A list that an earlier release took is not protected.

**The test.** `test_a_draft_of_a_rewritten_number_does_not_gain_the_real_one` in `tests/test_earlier_records.py`. It failed before the fix.
