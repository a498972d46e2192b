# After an upgrade or a recovery, a chart behind a feed's link stayed out of the model

**Who found it.** An independent test of the fixes to erased charts and likely matches.

**How it showed.** Under d5d8d780, a draft had set aside a chart that approving it would not erase. The chart stayed out after the upgrade. A recovery set it aside in a new federation too.

**The cause.** Drafts were judged again after those events only if the ledger had charts. A feed's link now shields a patient without any.

**The fix.** They are judged again in every ledger.

**What it costs.** Each declaration of a system has the leader go through all drafts once, as it already did where there are charts.

**The test.** `an_upgrade_takes_back_whom_a_feeds_link_shields_although_no_chart_was_ever_sent` in `crates/protocol/tests/leader/limited.rs`, which failed first.
