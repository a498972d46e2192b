# A stay that d5d8d780 dated by an export of Patients refused its own series

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of upgrades.

**How it showed.** d5d8d780 had loaded a full export and a later export of Patients. After the upgrade, the same series with a corrected label was refused as outdated.

**The cause.** That release gave each stay the time of the last export. Now only exports of results count, so the labels seemed to come from an older job.

**What was tried.** The command also sent the time of its last export, by which the site judged the labels of an unchanged stay. That passed the script, but [let an old job remove a newer onset](old_job_with_fresh_patients_removes_a_newer_onset.md) in silence, and is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/stay_dated_by_an_export_of_patients_refuses_its_own_series.py) was an expected failure until the fix.
