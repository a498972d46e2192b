# A lost cancellation of one draft dropped another

**Found by.** An independent test of restores.

**How it showed.** Two lists named one pair, and the wrong one was cancelled. After a restore of every node, the true list had no draft.

**The cause.** The site took a cancellation for the withdrawal of its pairs from every list. It also dropped a feed's link that had followed an idle withdrawal.

**The fix.** A cancellation now hides only those lists that have all its identifiers. A feed's link that follows its withdrawal is shown to the hubs beside it.

**The cost.** A feed's repeat that was skipped as withdrawn can come back as a draft.

**The test.** [Its script](../../tests/known_bugs/fixed/lost_cancellation_of_one_draft_drops_the_true_charts_draft.py), which failed before the fix.
