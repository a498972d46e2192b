# After the upgrade, a chart that no draft would erase stayed out of the model

**Who found it.** An independent test of the upgrade from d5d8d780.

**How it showed.** That release had set aside a third chart, which only shared a number with a drafted one. It stayed out after the upgrade, so the model differed from that of the same history under the new release.

**The cause.** The second vocabulary changed the rule, and nothing applied it to the drafts that already waited.

**The fix.** They are all [judged again](recovery_returns_a_drafts_chart_to_the_model.md) when that vocabulary begins.

**The test.** `postponed_drafts::the_second_vocabulary_takes_back_a_chart_that_no_draft_would_erase` in `crates/protocol/tests/leader`.
