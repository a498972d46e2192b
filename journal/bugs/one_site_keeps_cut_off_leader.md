# One site kept a cut-off leader in office

**How it showed.** Three hospitals of four could not reach the leader. They neither predicted nor erased, though they reached both other
hubs.

**Cause.** A leader gave way only if it heard nobody at all.

**Fix.** It gives way once another voting hub has had links from at least two more members for two seconds, or from any while it has none
(`protocol/src/hub/reach.rs`). That also holds during a survey or a halt. A follower that is behind in the same way waits two seconds longer
before it takes over.

**Tests.** `reach::a_leader_gives_way_to_a_hub_that_two_more_sites_reach`, `reach::a_hub_that_few_sites_reach_is_the_last_to_take_over`, and
with real processes `hub_office::a_leader_that_only_one_site_of_three_reaches_gives_way`.

**Cost.** A silent cut is noticed only when its links time out, so those hospitals refuse predictions for some seconds. A single hospital
that is cut off from the leader [waits a minute](lone_site_stays_cut_off.md): with a margin of one, any hospital could otherwise depose each leader in turn. Two that collude can now
force a change of leader, but [only after it has had time to fence](two_sites_put_off_every_fence.md).
