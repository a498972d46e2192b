# One waiting command ended every long wait

**Found by.** An outside test of large loads and floods.

**How it showed.** A holder was down, and `tamsin erase --file` waited for a list of 50,000. After about ten seconds, every other `?wait=complete` for a long list at that site was answered at once, with its list still open.

**The cause.** The leader holds 4 MiB of one site's waiting lookups, which is five such lists, and answers any further one at once (`crates/hub/src/peer.rs`). The site passed that on as if the time were up. The command gives each wait up after 2 s to move its progress bar, but the leader held each for 30 s.

**The fix.** The site judges for itself whether a wait is over, by the statuses and its own clock. If it is not, the site asks again a second later (`crates/site/src/lookups.rs`). A wait whose client has gone ends at once, and the leader is told to drop it.

**The test.** `test_a_wait_for_which_the_leader_has_no_room_still_lasts_until_its_state` in `tests/test_erasure_lists.py` waits for six such lists, and failed before the fix. The finder's script passes too.

**The cost.** A wait for which the leader has no room sees its state up to a second late, and costs a lookup each second.
