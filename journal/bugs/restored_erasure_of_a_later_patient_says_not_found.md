# The restored erasure of a later patient said `not_found`

**Found by** an independent test of the operator's tools at 06b20d1d.

**How it showed.** A patient was loaded and erased after a backup, and every node was then restored. The holder's trail brought the erasure back, and its outcome changed from `erased` to `not_found`.

**The cause.** No restored roster had her, and the site asked for the erasure again without saying that it had held her.

**The fix.** The site first enrols those whom its lines `patients_erased` name, as a load without records would.

**What is left.** If the hubs refuse that enrolment, as for want of quota, the erasure goes ahead with the outcome `not_found`, and the site logs a warning. Waiting would keep the other lost erasures' patients in the model. The enrolment also comes too late if another site's trail has restored the erasure first.

**The cost.** It takes two more calls to the hubs before such erasures are back.

**The test.** [Its script](../../tests/known_bugs/fixed/restored_erasure_of_a_later_patient_says_not_found.py), which failed before the fix.
