# A plan and an invitation at once pass the budget

**Found by.** Our own reading of [the budget](one-budget.md).

**How it shows.** A candidate has no room for another hospital. It and an invitation get their last approvals at the same moment, and both pass.

**Cause.** Each approving site checked only what had been decided.

**Fix.** A site also counts the open proposals that it has signed, and signs one such proposal at a time. Two majorities share a site, so both can no longer pass.

**Cost.** An approval cannot be taken back. So a site that has approved one of the two refuses the other until the first is withdrawn or has lapsed.

**What is left.** With `--approvals` at half the hospitals or fewer, the two can pass without a shared site. Only the hub could see both, and it cannot work out what members cost.

**Tests.** `a_site_signs_only_one_of_a_plan_and_an_invitation_that_exclude_each_other` was run only with the fix. `plan_and_invitation_at_once_pass_the_budget.py` is an expected failure.
