# A site was ready for a candidate with which it could not answer

**Found by.** An independent test of the fixes to changes of model. The second case came from our own reading.

**How it showed.** A hospital had too few septic hours for a member, and answered from its base. It was ready for the same learner without a base, and refused every prediction after the switch. A site with `min_serving_share = 0.5` was likewise ready for a candidate that had a base and no member there.

**Cause.** [Such members were excused](layout_whose_shards_get_no_model_takes_over.md) over a base, or if the model in service lacked as many. Nothing asked whether the site could then answer.

**Fix.** A site that has enough sound members now is not ready for a candidate that leaves it too few. That holds also if the candidate trains nothing, and only drops the base or raises the weight from 0.

**Cost.** Such a hospital holds up the switch until it lowers `min_serving_share`, or the switch is forced. If members are shared, it still counts only its own.

**A hospital with no records at all** was still ready for members that stay at home without a base, since it has no shard that could lack one. It is now not ready once it has been seen to answer beside that candidate, so the switch must be forced or wait for its first load. A federation that has no records yet is not held up.

**Tests.** `test_a_site_that_answers_from_its_base_alone_is_not_ready_to_drop_it` and `test_a_site_is_not_ready_for_a_candidate_that_its_min_serving_share_would_refuse` were seen to fail first.
So was `test_an_empty_hospital_is_ready_for_a_model_that_it_would_lack_only_if_it_has_none_now`.
