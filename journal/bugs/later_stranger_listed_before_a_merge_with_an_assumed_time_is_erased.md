# A later stranger who is listed before a merge with an assumed time is erased

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** His chart was dated after the merge's assumed time, but came first in their request.

**The cause.** A chart that has the number first by the ledger's order [is taken for the duplicate](mistyped_number_joins_stranger_to_an_earlier_merge.md).

**What was weighed.** Letting a later time outweigh that order would doubt each contradicting duplicate that its merge has touched a moment later. It has not been tried.

**The test.** [Its script](../../tests/known_bugs/fixed/later_stranger_listed_before_a_merge_with_an_assumed_time_is_erased.py) was an expected failure until the fix.
