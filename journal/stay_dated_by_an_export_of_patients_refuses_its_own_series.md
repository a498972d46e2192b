# A stay that d5d8d780 dated by an export of Patients refuses its own series (open)

**Found by** an independent test of upgrades.

**How it showed.** d5d8d780 had loaded a full export and a later export of Patients. After the upgrade, the same series with a correction was refused as outdated.

**The cause.** That release gave each stay the time of the last export. Now only exports of results count.

**What was weighed.** The stored time does not say which kind of export gave it, and letting Patients date a stay [undoes retractions](fresh_patients_let_an_old_export_undo_a_retraction.md). The next increment of results ends the refusal, and both the message and the changelog now say so.

**The test.** [Its script](../tests/known_bugs/inputs/stay_dated_by_an_export_of_patients_refuses_its_own_series.py) is an expected failure.
