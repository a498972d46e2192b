# An approval from before the upgrade erased the next chart

**Who found it.** An independent test of the new rules for drafts, which upgraded node by node.

**How it showed.** Under d5d8d780, approving a chart's draft gave the same id to the draft of its former number. After the upgrade, the same approval was sent again at another hospital, and erased that second chart.

**The cause.** Only the hospital that took an approval recognises its repeat, and drafts that already waited kept their ids.

**The fix.** A hub notes which ids were decided while it reads entries of the first vocabulary. Once the second begins, the leader gives a new id to each draft that waits under one of those. The repeat then gets 404.

**What else was weighed.** Renaming every waiting draft is simpler, but would break every id that an office has written down.

**What it costs.** Those few drafts change their ids. Until every hub is upgraded, the old rule still applies.

**The test.** `draft_ids::a_draft_that_got_an_approved_ones_id_under_the_first_vocabulary_is_renamed` in `crates/protocol/tests/leader`.
