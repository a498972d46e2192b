# Erased stays of one patient hold up every start

**Found by.** An outside test of large loads and floods.

**How it showed.** One patient id had 5,000 stays of 40 hours, and 2,000 of them were erased. The site's next start refused predictions for 38 s, where it had taken 0.6 s before.

**The cause,** as read from the code. A start looks for every stay that was ever erased, and the site asks for no lease until that is done. For each stay, `Store::may_have_stay` in `crates/store/src/erased_stays.rs` decodes all of its patient's records.

**It is open.** No fix has been tried. A patient's records should be read once for all of that patient's stays.

**The test.** [Its script](../../tests/known_bugs/overload/erased_stays_of_one_patient_hold_up_every_start.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
