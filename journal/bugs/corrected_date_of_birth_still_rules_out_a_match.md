# A date of birth that had been corrected still ruled out a match

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** A hospital corrected a chart's date of birth and replaced its number. The patient's erasure at another hospital left that chart in a draft, and completed without waiting for it.

**The cause.** A lost number keeps the traits of the last version that had it, and hubs cannot hash the new ones with it.

**The fix.** A correction marks that trait as disputed on the chart's lost numbers, so it rules nobody out (`hub/asserting.rs`).

**What it costs.** A stranger's corrected chart keeps an erasure open until its draft is cancelled. Corrections that an earlier release took have left no such mark.

**The test.** `last_steps::a_date_that_was_corrected_after_the_chart_lost_the_number_shows_no_stranger` in `crates/protocol/tests/leader`.
