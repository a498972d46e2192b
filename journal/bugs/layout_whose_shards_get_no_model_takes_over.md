# A layout whose shards got no model took over

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A small hospital went from one shard of a scikit-learn learner to four. None had ten septic hours, so none got a model. The layout took over, and without a base every prediction was refused.

**Cause.** Such a shard exports a member that gives everybody a risk of 0. Sites leave that out, but the change of layout counted it.

**Fix.** [It counts as lacking](erasure_lets_a_failed_layout_or_candidate_take_over.md), so the old layout goes on serving and the status says why. Shares are taken of the shards that have records, since empty ones would make a finer layout look better.

**What else was weighed.** If every such member made a candidate unready, one small hospital would hold up each change of model. So another model may have any number of them over a base, and without one as great a share as the model in service lacks.

**Cost.** A hospital with few septic stays keeps its coarser layout. If the federation proposes a finer one, the switch needs `--force`, and that hospital keeps its own even then.

**What was left.** A site could be [ready for a candidate with which it would not answer](candidate_that_drops_the_base_is_ready_without_any_member.md).

**Tests.** `test_a_layout_whose_shards_have_too_few_septic_hours_does_not_take_over` was seen to fail first. `test_a_hospital_with_too_few_septic_hours_for_any_member_holds_up_no_candidate` guards against holding too much.
