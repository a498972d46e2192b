# An erased chart kept a date of birth that was taken back

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** A later version of an erased chart dropped or refined its date of birth, or added a sex. A stranger who matched only the earlier version was erased with no draft.

**The cause.** Only a trait that both versions stated could be disputed.

**The fix.** A date that is dropped is disputed too, and a trait that is added beside a known date is kept (`hub/chart_versions.rs`). Both can only make fewer charts agree.

**What it costs.** If a hospital blanks an erased patient's chart, her late charts elsewhere wait for an officer.

**The test.** `erased_charts::a_late_chart_is_compared_with_a_trait_that_the_erased_one_has_gained` and the one before it, in `crates/protocol/tests/leader`.
