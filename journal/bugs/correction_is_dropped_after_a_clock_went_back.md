# A correction was dropped in silence after a clock went back

The case under "What is left" has [since been fixed](../decisions/what-an-old-copy-cannot-prove.md).

**Found by** reading [the rule for two histories](../decisions/which-hour-is-newer.md).

**How it showed.** Two histories each changed an hour without stating a time, and the later one's clock was behind. When their copies met, the ledger's value stood and no alarm sounded.

**The cause.** The site disputed the other copy's hour only if its own clock called that the later one.

**The first attempt** disputed every such hour. Six fault tests demanded silence, and it was reverted. Both sides were partly wrong. In three of those tests the machine stays up after the confirmed load, or may do, so the order can be known. In the other three it is rebooted, and their files are the very ones that the bug leaves.

**The fix.** The site's witness, which lies in the machine's memory, now lists its runs. A load of a later run is later than one of an earlier run, or of one from before the boot. The site is silent only if that list and the clock both call the confirmed load the later. Otherwise the confirmed value stays, and `records_missing` is true until the hour is sent again.

**The cost.** After a reboot, a copy from an abandoned history raises the alarm for each undated hour in which it differs. A container with a `/dev/shm` of its own is rebooted at each start.

**The fault tests.** One is unchanged. Two in `unlearn/src/tests/mirror.rs` now say that the machine stays up, and demand what they did. The three with reboots demand the alarm, the confirmed value, and a resend that changes nothing and ends the alarm. The random histories work out exactly who must be listed.

**What is left.** If the confirmed history has lost the patient's frame, it cannot name its ancestors, and every older backup looks like a rival. After a reboot the clock still decides there, or each restore of such a backup beside a whole mirror would raise the alarm. That case has an expected failure in `crates/store`.
The clock also decides if the site ran on another machine while this one stayed up, and which of two equal hours a third copy is compared with. Those have no test.

**The tests.** `test_two_undated_histories_that_only_a_clock_orders_raise_the_alarm` in `tests/test_restored_copies.py`, which was seen to fail, and `a_correction_from_a_history_whose_clock_went_back_is_not_dropped_in_silence` in `crates/store`, which was an expected failure.
