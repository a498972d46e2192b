# One hospital that could not reach the leader stayed cut off

**How it showed.** One hospital reached every hub but the leader. It answered no prediction and took no request, and erasures of its patients were fenced but waited for it, until somebody mended the route.

**Cause.** A site talks to the leader alone, and [a leader gave way](one_site_keeps_cut_off_leader.md) only to a hub that two more hospitals reached. With a margin of one, any hospital could have deposed each leader in turn.

**Fix.** A leader also gives way once another hub has been reached by one more hospital for a whole minute (`protocol/src/hub/reach.rs`). Each time that a hub gives way for this reason its wait doubles,
up to about an hour, so a hospital that shuns every leader soon gets little for it. A follower that has been one short for half a minute lets the better hub take over first.

**Tests.** `reach::a_leader_gives_way_to_a_hub_that_every_site_reaches`, `reach::one_site_that_shuns_every_leader_deposes_each_ever_more_rarely` and
`reach::a_hub_that_one_site_has_not_reached_for_long_is_the_last_to_take_over`, in `crates/protocol/tests/leader`. The first was an expected failure that allowed ten leases; it now demands 60 to 65 s,
because another test rightly demands that one hospital cannot depose a leader within ten leases. With real processes the hospital served again after 63 s, and before the fix it had not after 108 s.

**Cost.** One hospital can force a change of leader, at first once a minute. A hub's wait starts at a minute again only when the hub restarts. If no hub is reached by every hospital, some hospital is cut off whichever leads, and waits like any other that is.
