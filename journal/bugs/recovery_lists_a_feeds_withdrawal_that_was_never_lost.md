# A recovery listed a feed's withdrawal that was never lost

**Found by.** An outside test of the operator's tools.

**How it showed.** A feed withdrew a number that an officer's chart had stated, which has no effect. It then sent a newer version of that chart. After the ledger was lost, the recovery listed the withdrawal as lost. To confirm it, as the command advises, parted the chart from its number.

**The cause.** The check asked whether the feed may cancel the number now, and not whether it might then. A chart's number keeps its first position, but belongs to whoever stated it last.
A site in its first run also checked its trail as if it had been restored, since only a check that was due ended that.

**The fix.** A number that was stated again after the line has not outlived that line. A site that starts with an empty trail no longer counts that trail as restored.

**The test.** `test_a_feeds_withdrawal_that_had_no_effect_is_not_listed_once_the_feed_has_sent_the_chart` in `tests/test_restored_trails.py`, with and without a restore of the site. Both failed before the fix.

**The cost.** None.
