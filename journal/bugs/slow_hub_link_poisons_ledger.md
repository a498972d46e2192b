# One load over a slow link between hubs deposed every leader

**How it showed.** With 20 Mbit/s between the hubs, one load of 50,000 patients stopped all erasures, even after every node was restarted.

**Cause.** The load's confirmation is an entry of 3 MB. The heartbeat changed only when a write ended, so another hub took over first, and
the site sent the same call to it. Entries of up to 1 MiB were also sent again every 250 ms while they were under way.

**Fix.** An entry over 64 KiB goes to etcd in parts of that size, up to four at a time, and each part changes the heartbeat if the head has not
moved. Two relatives had the same cause. A leader that is busy in one long step now has a task touch the ledger for it (`hub/src/pulse.rs`),
but only while its thread uses the processor, and for a minute at most. A follower that has just applied entries, which may have taken long,
reads once more before it takes over.

**Tests.** `progress::the_heartbeat_goes_on_while_a_large_entry_is_on_its_way` in the ledger's tests, and
`a_leader_that_works_keeps_its_heartbeat_and_one_that_hangs_loses_it`. The follower's second reading has no test of its own.

At 5 Mbit/s the same load is refused with 503, and the federation goes on with no change of leader.

**Cost.** An entry over 64 KiB takes one more round trip, and one for every 256 KiB. No lease is granted during a step, so one
that lasts longer than a lease still refuses predictions until it ends. Leases [go on during a write](large_message_outlasts_a_lease.md). A leader in an endless loop is replaced after a minute instead of a
second. One that is blocked, paused or dead is replaced as soon as before.
