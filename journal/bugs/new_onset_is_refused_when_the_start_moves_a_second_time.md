# A new onset is refused when the start moves a second time

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** An onset that the site had never had was refused as a replaced one. Release d5d8d780 takes it.

**The cause.** [The check for replaced labels](replaced_labels_return_with_a_moved_start.md) trusts a stay's former onsets, which also include hours that a mere move of its start left behind.

**What was weighed.** Undoing that check would bring replaced labels back in silence, while this refusal names `--as-of`. The store would have to keep why each onset was left, and we have not built that.

**The test.** [Its script](../../tests/known_bugs/fixed/new_onset_is_refused_when_the_start_moves_a_second_time.py) was an expected failure until the fix.
