# A larger budget was never ready beside a layout that needed it

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A hospital's new layout was held back, since its members passed the budget. A proposal of a larger budget then never became ready, and nor did one of another weight. Release d5d8d780 did not have this fault.

**Cause.** The candidate had the waiting layout's checkpoints, and so was [judged as that was](erasure_lets_a_failed_layout_or_candidate_take_over.md), by the old budget.

**Fix.** A candidate that trains nothing new is judged by the members in service, since those go on serving after the switch. The layout then takes over by its own rule, under the new budget.

**Test.** `test_a_layout_that_is_held_back_holds_up_no_candidate_that_trains_nothing`. Its case of the weight was seen to fail first, and the finder's script showed that of the budget.
