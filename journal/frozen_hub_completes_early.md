# A hub that was frozen completed an erasure early

**How it showed.** One of three hubs was frozen for three seconds, and missed a load. The second was rolled back in place, and the third and the holder went down.
The first woke and led, and the erasure of that patient was `complete` and `not_found`.

**Cause.** [Only a hub that had just started](complete_after_hub_snapshot.md) surveyed the members. This one had run throughout.

**Fix.** A rollback can go unseen only if the hub restarts its etcd member with no quorum to ask, and without an answer from every other hub. Such a hub now first warns a majority.
A hub that is warned gives up the lead, and goes on as if it had started cold.

A time limit on a hub's absence would have been simpler. But one short enough for this case would depose a leader that is merely busy, and would make an ordinary election a cold start.

**Tests.** `hub_disks::a_hub_that_ran_throughout_*`, and `doubts::a_leader_that_doubts_*` in `crates/protocol/tests/leader`.

**Cost.** If the quorum was lost and returns while a hub is still down, leadership takes about two seconds longer, and erasures wait for any hospital that is down too. What hubs tell each other
without a quorum has two more fields, so upgrade them together.

**What is left.** A write that the leader began before it was warned can still land. Nobody is warned by a machine that is resumed with its memory, or by an external etcd. Of five hubs, one that is out of reach
for the warning can still be the next to lead. These are by reading, and were not reproduced.
