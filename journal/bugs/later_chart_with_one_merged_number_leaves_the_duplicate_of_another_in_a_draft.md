# A later chart with one merged number leaves the duplicate of another in a draft

**Closed:** this draft is now intended, by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** A survivor with an assumed time merged two numbers, and a later chart had one of them. The true duplicate under the other was not erased. Release d5d8d780 erases it.

**The cause.** A chart [keeps its place in the request](later_stranger_in_the_same_request_joins_a_merge_with_an_assumed_time.md) for all its merges, or for none.

**What was weighed.** Moving it last erased that later stranger.

**The test.** [Its script](../../tests/known_bugs/fixed/later_chart_with_one_merged_number_leaves_the_duplicate_of_another_in_a_draft.py) was an expected failure until the fix.
