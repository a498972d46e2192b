# A chart that came after its erasure was never contradicted

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** An erased patient's chart was first sent after the erasure. A later version had a stranger's number and date of birth, and he was erased with no draft.

**The cause.** Such a chart left its traits with its numbers, and only those of its own id were compared.

**The fix.** It now leaves them with its own id too. Where an earlier release has not, those of its numbers are compared (`hub/asserting.rs`).

**What it costs.** The ledger keeps one more set of tags of that erased patient. Nothing can contradict its first version, so [that reaches little without an officer](erased_charts_first_version_erases_stranger.md).

**The test.** `erased_charts::a_chart_that_came_after_its_erasure_can_be_contradicted_too` in `crates/protocol/tests/leader`.
