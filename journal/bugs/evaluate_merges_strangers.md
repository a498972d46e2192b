# `evaluate` took strangers for one patient

**How it showed.** Two hospitals that each numbered 100 patients from 1 were reported as 100 patients, and strangers were resampled together.

**The cause.** The cohort told patients apart by the text of their ids.

**The fix.** A patient is a system and a value. Where ids are local, a bare id is in the system of the file's hospital. Other names of a system are resolved. `tamsin model score` reads its files in the same way.
Links are not followed, so a person with two identifiers counts twice.

**The test.** `sharing::evaluate_counts_one_number_at_two_hospitals_as_two_patients_where_ids_are_local`.

**The cost.** One more request, for the identifier systems.
