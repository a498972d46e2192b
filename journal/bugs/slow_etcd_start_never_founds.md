# A slow etcd could never found a cluster

**How it showed.** If etcd took a quarter of a second to open its port, neither a first start nor the return from two lost disks ever ended.

**Cause.** Hub 1 started its member, saw the other hubs waiting in the lobby, took that for a lost majority, and killed the member. Of five
hubs, the second to join did the same.

**Fix.** A member that starts without data ignores the lobby until it has first answered. One that does not answer within 15 s is still
given up.

**Test.** `progress::members_that_are_slow_to_open_their_ports_form_a_cluster`, with five hubs.

**Cost.** If a majority is really lost just as a member joins, that hub reaches the lobby up to 15 s later.
