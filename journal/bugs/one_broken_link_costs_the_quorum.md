# One broken link cost the quorum

**Found by.** An independent test of hubs and keepers.

**How it showed.** The link between the leader and one follower failed for 25 s, and the leader then died. The two sound hubs never took over.

**The cause.** A member with no leader for 15 s was given up. Its replacement could not catch up over the same link, which left two voters.

**The fix.** Such a voter is given up only if the working cluster does not list its id, which is read from its write-ahead log. If it answers, it is left alone, and if not it is started again with its data (`ledger/src/etcd/member/mod.rs`).

**What else was weighed.** A longer timeout only moves the fault. Asking the member for its id fails, since it answers no client until it has had a leader.

**The cost.** A listed member that answers and never finds a leader is only reported in the log.

**The test.** `a_voter_that_merely_has_no_leader_keeps_its_data_and_its_vote`. It freezes the member, since a broken link needs a firewall.
