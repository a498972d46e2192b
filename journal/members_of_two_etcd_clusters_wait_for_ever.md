# Members of two etcd clusters waited for ever

**Found by.** An independent test of the hubs under overlapping faults.

**How it showed.** Three hubs were restored, which founded a new etcd cluster. Later one went back to a snapshot from before that, and another came back empty. They never formed a quorum again. Release d5d8d780 does the same.

**The cause.** Generations began at zero in each new cluster, so the snapshot's was the higher one, and its hub resumed a member of the old cluster. With one hub in the lobby and no quorum, neither member was ever given up.

**The fix.** A new member's first generation is at least its hub's wall clock in seconds. Generations rise by less than one a second, so the third hub remembers a later one than the snapshot has, and the old member is given up. No format changes, and no two hubs' clocks are compared.

**What is left.** By reading, the hubs still wait if that hub's clock was set back between the two clusters, if the newer cluster was founded under d5d8d780, or if the hub never voted in it. Deleting `data/ledger/etcd/` at the hub that went back ends the wait.

**The test.** The test is [its script](../tests/known_bugs/fixed/members_of_two_etcd_clusters_wait_for_ever.py), which its finder saw fail.
