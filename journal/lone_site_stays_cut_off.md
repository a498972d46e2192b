# One hospital that cannot reach the leader stays cut off

**This is open.**

**How it shows.** One hospital reaches every hub but the leader. It answers no prediction and takes no request, and erasures of its patients are fenced but wait for it. The others are served as usual.

**Cause.** A site talks to the leader alone, and [a leader gives way](one_site_keeps_cut_off_leader.md) only to a hub that two more hospitals reach.

**What was tried.** With a margin of one, any hospital could depose each leader in turn. Followers could pass a site's messages on to the leader instead, but hubs have no such link, and that was not built.

**Meanwhile.** Mend the route, or restart the leading hub so that another takes over.

**Test.** `reach::a_leader_gives_way_to_a_hub_that_every_site_reaches` in `crates/protocol/tests/leader` is expected to fail.
