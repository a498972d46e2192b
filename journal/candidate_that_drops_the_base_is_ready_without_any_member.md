# A site was ready for a candidate with which it could not answer

**Found by.** An independent test of the fixes to changes of model. The second case came from our own reading.

**How it showed.** A hospital had too few septic hours for a member, and answered from its base. It was ready for the same learner without a base, and refused every prediction after the switch. A site with `min_serving_share = 0.5` was likewise ready for a candidate that had a base and no member there.

**Cause.** [Such members were excused](layout_whose_shards_get_no_model_takes_over.md) over a base, or if the model in service lacked as many. Nothing asked whether the site could then answer.

**Fix.** A site that has enough sound members now is not ready for a candidate that leaves it too few. That holds also if the candidate trains nothing, and only drops the base or raises the weight from 0.

**Cost.** Such a hospital holds up the switch until it lowers `min_serving_share`, or the switch is forced. If members are shared, it still counts only its own.

**What is left.** By reading, a hospital with no records at all is ready for members that stay at home without a base, though it will have no model.

**Tests.** `test_a_site_that_answers_from_its_base_alone_is_not_ready_to_drop_it` and `test_a_site_is_not_ready_for_a_candidate_that_its_min_serving_share_would_refuse` were seen to fail first.
