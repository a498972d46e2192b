# An old table had a recent stay erased for its age

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A stay of last month came with the mistyped year 2002, and a table corrected that. The first table was sent again. The reply called every row `unchanged`, the old date was back, and a limit of five years erased the stay for good.

**The cause.** The site remembered a replaced date only if a whole stay had replaced it. The reply had no way to speak of a date.

**The fix.** Every replaced date is remembered, and returns only with a later time or the sender's word (`store/src/dates.rs`). A table's reply lists the stay in `stays_left_out`, and a whole stay is refused as `outdated`.
The site may have been sent only the correction, so a date that came with a time also does not move to an earlier day without one. Frames of earlier releases do not say which date a table replaced, so their corrected dates count as having come with a time.

**What else was weighed.** To refuse every change of a date that states no time would stop honest second corrections. To let the later day always win would keep stays too long. A field of its own in the reply would go unnoticed by the programs that already look at `stays_left_out`. None of these was built.

**The cost, and what is left.** A date that truly goes back needs `as_of`. Frames have a new format, which earlier releases refuse. If no load ever stated a time, and the site has lost its disk since the correction, it has never seen the old date and still takes it for a correction.

**The test.** `test_an_old_load_does_not_undo_the_correction_of_a_date`, which had demanded the old date back in this very case, and the tests in `store/src/dates/`.
