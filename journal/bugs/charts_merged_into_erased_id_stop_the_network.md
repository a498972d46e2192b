# Charts that were merged into an erased id stopped the network

**Who found it.** An independent test of access and stress.

**How it showed.** One call with 2,500 such charts held the leader for a minute.

**The cause.** Only `numbers` had a limit of carriers, and the reply judged the erased id once for each chart.

**The fix.** The reply's searches [share one bound](../decisions/bounding-the-search-of-charts.md), and [the limit of carriers](carriers_beyond_65_are_in_no_draft.md) covers every relation.

**What it costs.** That call gets 422.

**The test.** `tangles::every_chart_that_names_a_placeholder_gets_a_draft_or_is_refused` in `crates/protocol/tests/leader`.
