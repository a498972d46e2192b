# A chart's lost correction was not named

**Found by.** An independent test of the fixes to restores.

**How it showed.** Every node was restored to before a feed had corrected a chart's number or date of birth. The next erasure took a stranger.

**The cause.** A preview does not show what the ledger's version of a chart says.

**The fix.** The trail keeps each chart's identifiers and a short digest of its keyed traits, and the hubs compare those with the ledger. A number or a merge that the chart has lost leads to a draft, and so do all its numbers if its traits differ. The cost is that they go on doing so after the chart is sent again, until a link of the two is restored.

**The test.** `test_a_lost_change_that_parted_two_charts_with_one_number_erases_no_twin`.
