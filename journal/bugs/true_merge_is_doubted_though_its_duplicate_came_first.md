# A true merge is doubted although its duplicate came first

**Closed:** this draft is now intended, by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of merges by a copied number.

**How it showed.** Two undated charts had one number and different dates of birth, and were later merged by it. The erasure left the duplicate in a draft. So it did for dated charts that d5d8d780 had taken. That release follows both merges.

**The cause.** The merge counts from the survivor's first word on the number, and d5d8d780 kept no time with a number.

**What was weighed.** Counting from the last word would let any later version of the survivor excuse a stranger. Undoing the rule would erase strangers again, which is worse than a draft. The ledger would have to keep when a number became a merge. We have built none of these.

**The test.** [Its script](../../tests/known_bugs/fixed/true_merge_is_doubted_though_its_duplicate_came_first.py) was an expected failure until the fix.
