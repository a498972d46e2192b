# A dead site counted as heard after a hub's pause

**Found by.** An independent reading of the leader. Five tries on real processes did not show it.

**How it showed.** In a test of the rules, a leader was paused for a minute, and then read a site's last message. That site counted as heard for another minute.

**The cause.** The leader adds a pause to the time at which it last heard each site, and did so even if that time was already after the pause.

**The fix.** That time never passes the present.

**The test.** `a_message_that_is_read_just_after_a_pause_does_not_make_a_dead_site_count_as_heard`, which was seen to fail without the fix.
