# A shared candidate dropped the base without any member

**Found by.** An independent test of 2b86f986.

**How it showed.** No hospital had a sound member to share, so all answered from the base. All were ready for the same learner without a base, and refused every prediction after the switch.

**Cause.** Each site took it for granted that the others had members.

**Fix.** A site that answers now, and would share no member, says so with its progress. If every site does, none is ready. We did not let one such site hold up the switch, since it can answer with the others' members.

**Test.** `test_shared_members_without_a_base_are_ready_only_if_some_hospital_has_one` was seen to fail first.
