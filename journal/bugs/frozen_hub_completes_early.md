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

## With an external etcd, or five hubs

An external etcd warns nobody, and of five hubs one can be out of reach for the warning and lead next. A write that the leader had begun before the warning was also tried again until it landed. These were found by reading.

**Fix.** A hub that never saw the lost entries was out of touch from before they were written until etcd was back. So in those two arrangements, a hub that has not been level with etcd for four seconds counts as warned.
A hub that starts its member with no quorum [first waits that long](quick_rollback_goes_unnoticed.md). A busy leader is not affected, since its heartbeats go on. A write is given up once there is a warning.

**Tests.** `faults::a_hub_that_was_out_of_touch_*` and `faults::one_of_five_hubs_doubts_*` in `crates/ledger`. They show the warning, and the tests above show what a warned hub does. `ledger_io::tests::a_write_is_given_up_once_there_is_a_warning` in `crates/hub` shows the write.

**Cost.** In those arrangements, an outage of etcd of four seconds is a cold start. Five hubs that start while one is down take four seconds longer.

**What it assumes.** An external etcd that is restored stays down for four seconds. A hub is not frozen between its last look for a warning and the sending of a write, for the whole of a rollback.
[No machine is resumed with its memory.](../reviews/limits-without-a-fix.md#a-hub-is-resumed-from-a-snapshot-of-its-memory)
