# Links with a placeholder deposed every leader

**How it showed.** Ten thousand rows that shared one id held the leader for seconds. The sender got 503 and sent them again, while other hospitals
refused predictions.

**The cause.** To find the lists that it seconded, each row walked all the links that earlier rows had given its ids.

**The fix.** That walk is gone, since [a pair keeps its own lists](two_cancelled_lists_still_erase_stranger.md). A row now touches only its own pairs,
and the limit is checked in one walk.

**The test.** `lists::rows_that_share_a_placeholder_are_refused_without_holding_up_the_leader` in `crates/protocol`. It took over four minutes before.

**What it cost.** Nothing.
