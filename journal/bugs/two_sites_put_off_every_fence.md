# Two sites could put off every fence

**How it showed.** In a test of the leader's rules, two sites of four dropped their links to whichever hub led, and kept those to the others.
Each leader gave way after four seconds, and an erasure at a third site stayed `accepted` through four leaders. Nothing false was reported.

**Cause.** A new leader must assume that every lease was granted at the last moment, so it can fence past a silent site only after a whole
lease. [Giving way to a better-linked hub](one_site_keeps_cut_off_leader.md) came sooner than that, and the next leader began the wait anew.

**Fix.** A leader gives way to a better-linked hub only once it has been in office for a lease or ten seconds, whichever is longer, and one
second more (`protocol/src/hub/reach.rs`). Ten seconds is the longest that it waits for offers. A leader that hears no site still gives way as before.

**Test.** `reach::two_sites_that_shun_every_leader_hold_up_no_fence`, which failed without the fix.

**Cost.** A leader that is cut off from some sites just after it took office keeps them waiting for up to 11 s at the default lease, instead
of four. Two sites that collude can still force a change of leader that often.
