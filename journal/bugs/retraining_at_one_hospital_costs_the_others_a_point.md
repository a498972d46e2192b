# Retraining at one hospital of a few cost the others over a point

**The rule on this page has been replaced,** and what it left open is fixed: see [what members are worth](../decisions/what-members-are-worth.md).

**Found by.** Our own reading of [the default refusal](storm_loses_accuracy_silently.md#the-default-is-to-refuse).

**How it showed.** While one other hospital retrained, a site answered without its members. A site that had no records of its own could answer from the base alone.

**Cause.** The rule left out the other hospital that had the fewest members. We thought that a hospital which died in a replay kept its slot, and would cause refusals for good. That was wrong: the leader empties a silent hospital's slot within five seconds.

**The first attempt.** We counted everything at every hospital that the version has. An existing test showed that one hospital's trimmed members then stop the others for good, and so would a newcomer's first training for days.

**Fix.** A site notes which share of each hospital's members went in a version that raised the low watermark. That share always counts until it has returned. One hospital is still excused for the rest.

**What was left.** The note was in memory, and told trimmed members from tainted ones only by inference. [The hospitals' own reports](site_that_starts_in_a_storm_without_a_base_answers_poorly.md) have since replaced it.

**What else was weighed.** The remaining members could take over the missing share. That does nothing for a hospital whose own members are poor, and changes the risks of versions that are being served.

**Cost.** Among fewer than ten hospitals, one hospital's storm, or an erasure while its worker is broken, can stop predictions at all of them. The refusal names that hospital, which can set `contribute = false`. If it dies meanwhile, the refusal lasts for up to five seconds more. The default learner is not affected.

**Test.** `another_hospitals_retraining_causes_a_refusal_while_it_is_reachable`. Three tests of `members_apart` and one of `reprieves` demand answers while a quarter or half of the members is retrained, and now set `min_serving_share = 0`. `by_default_a_site_serves_without_the_members_that_one_hospital_has_yet_to_send` covers the default.
