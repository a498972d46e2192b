# A stranger whose chart was completed after a merge was erased

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** His chart was dated after the merge, but came first in their request. A later version contradicted the survivor, and her erasure still took him.

**The cause.** [Our fix for completed duplicates](true_duplicate_is_doubted_once_its_chart_is_completed.md) no longer counted his last word on the number.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/stranger_whose_chart_is_completed_after_a_merge_is_erased.py), which failed without the fix.
