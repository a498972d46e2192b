# An undated chart undid a dated correction

**Who found it.** An independent test of leads from a review of the design.

**How it showed.** A nightly file without times brought back a mistyped number, and a stranger was erased.

**The cause.** Times were compared only if the new chart had one.

**The fix.** Once a chart has had a time, only a later version brings back a number or a merge (`hub/chart_versions.rs`). A sex or date of birth on which such versions differ contradicts every other chart.

**What else was weighed.** Ignoring undated versions would lose true corrections. Keeping either date of birth would erase a stranger whenever it was the wrong one.

**What it costs.** A feed that stops sending times gets drafts for such charts, and its reply does not say so.

**The test.** `chart_versions::only_a_later_version_brings_back_a_number_that_a_dated_chart_has_lost` in `crates/protocol/tests/leader`.
