# A true duplicate is doubted once its chart is completed

**Closed:** this draft is now intended, by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** A merge with a duplicate that had a wrong date of birth was followed, until a later version added the duplicate's sex. Release d5d8d780 still followed it.

**The cause.** The last word on a number counted as the moment at which a chart may have regained it. That word moves with any change of traits.

**What was tried.** We counted the last word only for a number that had once been lost. That passed the script, but [erased a stranger](stranger_whose_chart_is_completed_after_a_merge_is_erased.md) whose charts are the same, and is undone. A draft is the lesser harm.

**The test.** [Its script](../../tests/known_bugs/fixed/true_duplicate_is_doubted_once_its_chart_is_completed.py) was an expected failure until the fix.
