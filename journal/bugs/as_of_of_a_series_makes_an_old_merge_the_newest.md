# `--as-of` made the oldest chart of a series the newest

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** A job named an undated full export and an increment, with the night's time. An undone merge came back, and an erasure took a stranger.

**The cause.** [Our fix for undated charts](as_of_does_not_date_an_exports_charts.md) gave that time to every export.

**The fix.** It dates only the charts that the last export has.

**The test.** `test_a_stated_time_dates_only_the_last_exports_charts` in `tests/test_fhir_series.py`. It failed before the fix.
