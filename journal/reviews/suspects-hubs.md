# What was suspected of the hubs

**Faults that strike two hubs within seconds refuse predictions.** True only while there is no quorum. With three hubs, three sites and a lease
of 5 s, we killed and restarted one hub, and did the same to the leader between 0.3 and 3 s later. In four such runs none of 1,426 predictions
was refused. With two hubs down together for four seconds, 14 of 423 were. That is what leases are for: without a quorum a site cannot know that
its model is clean. We changed nothing for it, and tried no larger federation.

**A slow member is loaded on the thread that installs versions, and lets the lease run out.** True, and [fixed](../bugs/slow_member_lets_the_lease_run_out.md).

**A member's messages swell eight times as much as a stranger's, on each of eight links.** True by reading, and
[fixed with the stranger's](../bugs/stranger_fills_a_hubs_memory.md). The bound on an offer's sealed parts, which do not swell, is unchanged.
