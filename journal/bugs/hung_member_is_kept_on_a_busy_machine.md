# A hung etcd member was kept on a busy machine

**Found by.** Our own fault test, at a load of 130 on 32 cores.

**How it showed.** A hub did not restart its frozen member within 90 s.

**The cause.** By reading, since the test keeps no log of this: a member is restarted after 15 s in which the other hubs are seen to have a quorum, and one probe that timed out began that count anew.

**The fix.** The count rests while no quorum is seen, and goes on afterwards (`ledger/src/etcd/member/mod.rs`).

**The cost.** None. A member is still given up only on evidence, and a restart keeps its data.

**The test.** `a_voter_that_merely_has_no_leader_keeps_its_data_and_its_vote`, which fails without the fix only now and then.
