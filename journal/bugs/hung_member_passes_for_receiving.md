# A hung etcd member passed for one that was catching up

**Found by.** `a_voter_that_merely_has_no_leader_keeps_its_data_and_its_vote`, which failed on a busy machine.

**How it showed.** A frozen member was not started again within 90 s. That happened in five of eight runs side by side, and the others took about 30 s.

**The cause.** The hub compared the times of the member's files with those from when it had last had no leader. It took the difference for progress, and gave the member the patience of a learner on a narrow link.

**The fix.** The hub forgets those times whenever the member has had a leader.

**The test.** `a_hung_voter_does_not_pass_for_receiving_since_it_last_had_no_leader` was seen to fail without the fix. The test that found the bug is unchanged.
