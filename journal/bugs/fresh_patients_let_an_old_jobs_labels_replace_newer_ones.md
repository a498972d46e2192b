# Fresh Patients let an old job's labels replace newer ones

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** An old job ran again with a current export of Patients, and removed an onset that `--as-of` had dated later than any export.

**The cause.** [The time of the last export](stay_dated_by_an_export_of_patients_refuses_its_own_series.md) was compared only with that of the values.

**The fix.** Comparing it with the labels' time too [was not enough](old_job_with_fresh_patients_removes_a_newer_onset.md), so that fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/fresh_patients_let_an_old_jobs_labels_replace_newer_ones.py), which failed without the fix.
