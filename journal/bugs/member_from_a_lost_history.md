# A member from a lost history stopped the cluster

**How it showed.** Two of three hubs made a quorum that had lost entries, and the third, which had them, returned. In one run etcd then answered nobody for the minute that we watched. In another it had a head that no hub could reach, and the ledger was founded anew.
`tamsin recover` failed in both. In most runs the third member only voted for a moment with a database that differed from the others'.

**Cause.** Raft takes two logs for equal if a term and an index agree, and a quorum that was rolled back uses both again. The third hub started its member as soon as it saw a quorum. We did not trace what etcd then did in each run.

**Fix.** A hub that finds a quorum first compares its archive with the ledger, for ten seconds at most. If the archive has to be cut, the member is given up unstarted, and joins as a learner (`Supervisor::check_history`).

**Test.** `hub_disks::the_sites_expose_a_rollback_that_no_hub_in_reach_can_tell` now demands that. It was that test's failure which showed the bug.

**Cost.** A hub that restarts beside a quorum starts its member a quarter of a second later, or up to ten seconds later if it has much to fetch.

**What is left.** A lost history with no entry that this hub archived, or a hub that was only paused, is still left to the comparison of the members' databases, once a second.
