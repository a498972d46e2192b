# A follower that was paused made a cold start

**How it showed.** Of five hubs, two followers were paused for just over four seconds, while the leader and its quorum ran on and one hospital was down. In the 19th such pause a follower woke and took over as after a cold start.
No new erasure could then complete until that hospital was back. With half the hospitals down, or with `wait_for_all_sites`, predictions would have stopped too.

**Cause.** The follower rightly [doubted the ledger](frozen_hub_completes_early.md) after its absence. But it counted its own pause as the leader's silence, so one stale reading was enough for it to claim the lead.

**Fix.** A follower that begins to doubt also begins anew to wait for a heartbeat, as a leader already did.

**Test.** `doubts::a_follower_that_doubts_*` in `crates/protocol/tests/leader`. With real processes, 28 such pauses after the fix changed no leader.

**Cost.** After a real outage of the quorum, the first hub may take over up to one wait for a heartbeat later.
