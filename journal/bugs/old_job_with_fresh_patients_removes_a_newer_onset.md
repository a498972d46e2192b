# An old job with fresh Patients removed a newer onset

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** Monday's job ran again with a fresh export of Patients, and removed Tuesday's undated onset.

**The cause.** [Our fix for stays that d5d8d780 dated](stay_dated_by_an_export_of_patients_refuses_its_own_series.md) took the labels for as new as any export.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/old_job_with_fresh_patients_removes_a_newer_onset.py), which failed without the fix.
