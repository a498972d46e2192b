# Members with almost no vote covered for the one that carried it

**Found by** an outside test of the new rules for members, before they were released.

**How it showed.** Three hospitals shared a slow learner. The two large ones had five septic hours each. An erasure took the small one's member out for longer than a handover, and all sites answered with an AUROC of 65.6 for 86.5.

**The cause.** The vote had begun to weigh hospitals by [their sepsis](../decisions/members-that-saw-little-sepsis.md), while the rule of refusal still weighed them by their records alone. So the member that carried the vote passed for under a tenth of it.

**The fix.** The rule of refusal takes each hospital's part of its vote from the ensemble. A hospital whose members are all out counts in full. In the same case all three sites now refuse.

**The test** is `members_with_next_to_no_vote_do_not_cover_for_a_small_hospitals` in `crates/learn/src/worth/tests.rs`.

**The cost.** Where sepsis is rare everywhere, an absent hospital counts for more than it would vote, so sites refuse sooner.
