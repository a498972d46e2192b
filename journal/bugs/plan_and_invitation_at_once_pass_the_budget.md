# A plan and an invitation at once pass the budget

**Found by.** Our own reading of [the budget](../decisions/one-budget.md).

**How it shows.** A candidate has no room for another hospital. It and an invitation get their last approvals at the same moment, and both pass.

**Cause.** Each approving site checked only what had been decided.

**Fix.** A site also counts the open proposals that it has signed, and signs one such proposal at a time. Two majorities share a site, so both can no longer pass.

**Cost.** An approval cannot be taken back. So a site that has approved one of the two refuses the other until the first is withdrawn or has lapsed.

**The second fix.** With `--approvals` at half the hospitals or fewer, the two could still pass without a shared site. A hub cannot work out what members cost, but it can compare. So a site sends its signature with the fingerprint of the decisions that it has checked against (`Call::ReconfigureIf`), and the leader takes it only if nothing has been decided since. Otherwise the site checks again.

**What else was weighed.** A site could have counted every open proposal. But where one approval is enough, a proposal is never open.

**What is left.** A site or leader of d5d8d780 has no such condition. The first rule stays for that reason, and can go in the next release. A leader could only refuse every approval of such a site, which would stop decisions during an upgrade. `an_approval_of_the_previous_release_is_not_taken_after_another_decision` is an expected failure.

**Tests.** `a_site_signs_only_one_of_a_plan_and_an_invitation_that_exclude_each_other` was run only with the fix. So was `an_approval_that_rests_on_the_decisions_so_far_is_not_taken_after_another`. [The script](../../tests/known_bugs/fixed/plan_and_invitation_at_once_pass_the_budget.py) failed until the second fix.
