# A candidate with a lower budget was ready although no member fitted

**Found by.** An independent test of 2b86f986.

**How it showed.** A candidate had another weight and a lower budget, and trained nothing. Every site was ready, and after the switch a member was left out for good.

**Cause.** The members in service were judged by the budget in service.

**Fix.** A site is not ready if the candidate's budget would leave more of its members out.

**Test.** `test_a_candidate_that_trains_nothing_is_not_ready_if_its_budget_leaves_a_member_out` was seen to fail first.
