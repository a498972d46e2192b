# Two invitations at once passed the budget

**Found by** an independent test of the fixes to the budget.

**How it showed.** The model had room for one more hospital. One site proposed two invitations, two others each approved one at the same moment, and both passed.

**The cause.** A site counted the open invitations that it had signed against a plan, but not against another invitation.

**The fix.** It counts them against both.

**The cost.** A site that has signed an invitation to the last place refuses another until the first is withdrawn or has lapsed. Where a decision needs no majority, [the leader refuses the second](plan_and_invitation_at_once_pass_the_budget.md).

**The test.** `a_site_signs_only_one_of_two_invitations_to_the_last_place`, which was run only with the fix.
