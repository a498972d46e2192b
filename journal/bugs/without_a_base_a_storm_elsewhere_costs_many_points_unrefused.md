# Without a base, a storm elsewhere cost many points and caused no refusal

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** A storm tainted every member of three hospitals. The fourth answered from its own, about 20 points of AUROC below the retrained model.

**Cause.** The default refusal counted only hospitals of which some part had arrived. Without a base, one that has no member left sends none.

**Fix.** A hospital also counts if its members are on their way, or if it has sent members, has been in every version since, and has no slice in service now. The stopgap that serves while a member loads applies the same rule.

**What was left.** A site that started in the storm answered as before. [The hospitals' own reports](site_that_starts_in_a_storm_without_a_base_answers_poorly.md) have since replaced this rule, and ended its cost.

**What else was weighed.** Counting every hospital that has no slice in service would let those that do not contribute stop the others. A hospital could say whether it contributes, but that needs a new message, which d5d8d780 would not send.

**Cost.** A hospital that sets `contribute = false` while it has no member must stay stopped until the others answer again, which takes about five seconds.

**Test.** `without_a_base_a_hospital_with_no_member_left_counts_if_it_contributes`.
