# Members of two etcd clusters waited for ever

**Found by.** An independent test of the hubs under overlapping faults.

**How it showed.** Three hubs were restored, which founded a new etcd cluster. Later one went back to a snapshot from before that, and another came back empty. They never formed a quorum again. Release d5d8d780 does the same.

**The cause.** Generations began at zero in each new cluster, so the snapshot's was the higher one, and its hub resumed a member of the old cluster. With one hub in the lobby and no quorum, neither member was ever given up.

**The fix.** A new member's first generation is at least its hub's wall clock in seconds. Generations rise by less than one a second, so the third hub remembers a later one than the snapshot has, and the old member is given up. No format changes, and no two hubs' clocks are compared.

**The second fix.** The hubs still waited if a clock had been set back between the two clusters, if d5d8d780 had founded the newer one, or if the hub had never voted in it. Now a voter that sees no quorum asks each running member for its cluster's id, at etcd's peer port (`ledger/src/etcd/member/clusters.rs`).
It is given up if a majority of the hubs have no member, or one of another cluster. A silent hub counts as neither. That needs no clock and no new message.

**What was weighed.** Comparing generations only within one cluster would also keep [a sound hub's member](old_snapshot_of_one_hub_makes_a_sound_hub_give_up.md). But two hubs that both went back would then ignore the third, and outvote the only whole archive. So we did not build it.

**The cost.** A hub without a quorum makes one more handshake a second with each hub. The new cluster needs every hub, and is a cold start.

**The test.** The test is [its script](../../tests/known_bugs/fixed/members_of_two_etcd_clusters_wait_for_ever.py), which its finder saw fail. The second fix has `members_of_two_clusters_and_an_empty_hub_found_a_third_from_the_longest_archive`, which was seen to fail without it. The case of a clock was also run on real processes, before and after. That of d5d8d780 was not.
