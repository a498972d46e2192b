# An older export of Patients brought back an undone merge

**Who found it.** An independent test of the latest fixes for charts.

**How it showed.** A hospital exported only Patients, without `meta.lastUpdated`. Monday's export was loaded again after Tuesday's had undone its wrong merge. The merge came back, and an erasure took a stranger.

**The cause.** Charts had the time of the series, which only exports of results set.

**The fix.** A chart without a time of its own has that of the last export that contains it.

**The test.** `series::a_chart_is_as_of_the_last_export_that_has_it` in `crates/fhir/tests/hospitals`. It was not run without the fix, but the finder's script failed before and passed after.
