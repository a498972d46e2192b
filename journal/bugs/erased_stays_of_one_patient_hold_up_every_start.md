# Erased stays of one patient hold up every start

**Found by.** An outside test of large loads and floods.

**How it showed.** One patient id had 5,000 stays of 40 hours, and 2,000 of them were erased. The site's next start refused predictions for 38 s, where it had taken 0.6 s before.

**The cause.** A start looks for every stay that was ever erased, and the site asks for no lease until that is done. For each stay, it decoded all of its patient's records.

**The fix.** `Store::stays_left_of` reads a patient's frames once for all of that patient's stays. A removal had made the same mistake three times, and a load once for each stay that was erased under a linked id.

**The tests.** `a_start_reads_a_patients_records_once_for_all_their_erased_stays` in `crates/unlearn/src/tests/stays.rs`, and [the script](../../tests/known_bugs/fixed/overload/erased_stays_of_one_patient_hold_up_every_start.py), whose start now takes as long after the erasures as before.

**The cost.** None.
