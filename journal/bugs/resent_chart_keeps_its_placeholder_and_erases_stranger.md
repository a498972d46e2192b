# A chart that was sent again kept its placeholder, and a stranger was erased

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** Under d5d8d780, two hospitals sent charts with the date of birth `1900-01-01` and an `updated_at`. After the upgrade they sent the same charts again, as the changelog asked. The placeholders still agreed, so a mistyped number erased a stranger.

**The cause.** A version that is not later and states no date keeps the date that is known, in `keep_traits` of `crates/protocol/src/hub/chart_versions.rs`.

**The fix.** If a version with the very same time states no date of birth, the known date counts as disputed, and confirms nobody. Dropping it would also have dropped a true date's contradiction. A version without a time still keeps the date of a dated chart.

**What it costs.** That chart's matches are drafts until a later version comes.

**The test.** `chart_versions::a_date_of_birth_that_the_same_version_no_longer_states_confirms_nothing` in `crates/protocol/tests/leader`. We also ran the case on real processes that were upgraded from d5d8d780, which failed before the fix and passed after it.
