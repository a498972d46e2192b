# A later stranger in the same request joined a merge with an assumed time

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** Both the order and the times said that he had got the number after the merge, and he was erased.

**The cause.** [Our fix for assumed times](assumed_time_of_a_merge_makes_a_later_stranger_its_duplicate.md) at first moved every such merge to the end of its request.

**The fix.** The merge keeps its place if any chart of the request has that number and a later time.

**The test.** [Its script](../../tests/known_bugs/fixed/later_stranger_in_the_same_request_joins_a_merge_with_an_assumed_time.py), which failed without the fix.
