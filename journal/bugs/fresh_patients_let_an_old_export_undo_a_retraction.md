# Fresh Patients let an old export undo a retraction

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** An old export was named with a fresh one of Patients, and a retracted stay came back.

**The cause.** [Our new rule](../decisions/each-stay-has-its-own-time.md) dated a stay by the export that gave it its age and sex. A later time lets a load add what was retracted.

**The fix.** An export of Patients dates no stay.

**The test.** `test_fresh_patients_undo_no_retraction` in `tests/test_fhir_series.py`. It failed before the fix.
