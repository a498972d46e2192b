# An export of results made an old merge the newest

**Who found it.** An independent test of the latest fixes for charts.

**How it showed.** A hospital undid a wrong merge with a dated chart. Its nightly job then loaded the older full export with an increment that had no Patients. The merge came back, and an erasure took a stranger.

**The cause.** Every chart had the time of the series' last export, which had not asked for Patients.

**The fix.** It is that of [the older export of Patients](older_export_of_patients_restores_undone_merge.md). An increment that asked for Patients and lacks this one does not date it either, since it may be of another group.

**The test.** `series::a_chart_is_as_of_the_last_export_that_has_it` in `crates/fhir/tests/hospitals`. It was not run without the fix, but the finder's script failed before and passed after.
