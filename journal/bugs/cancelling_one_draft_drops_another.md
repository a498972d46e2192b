# Cancelling one person's draft dropped another's

**Who found it.** An independent test of the privacy office's work.

**How it showed.** A chart waited in two drafts, for two erased people. Cancelling one removed both.

**The cause.** `links_of_draft` took every waiting pair of the chart.

**The fix.** It takes only the draft's own waiting pairs. A chart that names two erased people at once gets [a draft for each](../decisions/a-draft-keeps-its-id.md).

**What else was weighed.** Mending only `links_of_draft` would have left one draft for two people whenever both numbers come in one call.

**What it costs.** Such a chart needs two decisions.

**The test.** `draft_ids::a_chart_has_a_draft_for_each_erased_person_and_cancelling_one_leaves_the_other` in `crates/protocol/tests/leader`.
