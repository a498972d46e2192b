# A stay that d5d8d780 dated by an export of Patients refused its own series

**Found by** an independent test of upgrades.

**How it showed.** d5d8d780 had loaded a full export and a later export of Patients. After the upgrade, the same series with a corrected label was refused as outdated.

**The cause.** That release gave each stay the time of the last export. Now only exports of results count, so the labels seemed to come from an older job.

**The fix.** The command also sends the time of its last export, as `last_export_at`. The site uses it only to judge the labels of a stay that changes no value, and never under `replace`. It dates nothing by it, and replaced labels are still refused.

**What was weighed.** Letting Patients date a stay [undoes retractions](fresh_patients_let_an_old_export_undo_a_retraction.md). Sending their time as that of the labels would bring replaced labels back.

**The cost.** One more parameter of `/v1/stays`, and one more request, which finds out whether the site knows it. The values of such a stay change only with a later export of results. As in d5d8d780, labels that the site has never seen count as new if they come with the newest export of any kind.

**The tests.** [Its script](../tests/known_bugs/fixed/stay_dated_by_an_export_of_patients_refuses_its_own_series.py), and `test_fresh_patients_bring_back_no_replaced_label` in `tests/test_fhir_series.py`.
