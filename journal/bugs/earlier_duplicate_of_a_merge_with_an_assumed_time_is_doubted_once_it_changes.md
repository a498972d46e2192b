# An earlier duplicate of a merge with an assumed time is doubted once it changes

**Closed:** this draft is now intended, by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of the fixes to stays, merges and clients, at 10bef0c2.

**How it showed.** A duplicate with a mistyped date of birth came before a merge whose time was assumed. Once a later version had added its sex, it waited in a draft.

**The cause.** [An assumed time dates no merge](assumed_time_of_a_merge_makes_a_later_stranger_its_duplicate.md), so the duplicate's last word on the number counts.

**What was weighed.** Not counting that word [erased a stranger](stranger_whose_chart_is_completed_after_a_merge_is_erased.md), and so did trusting the assumed time. A draft is the lesser harm.

**The test.** [Its script](../../tests/known_bugs/fixed/earlier_duplicate_of_a_merge_with_an_assumed_time_is_doubted_once_it_changes.py) was an expected failure until the fix.
