# A late increment made the whole series outdated

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** A corrected sex was loaded from an export of Patients. With an earlier increment that had it too, the stay was refused.

**The cause.** [Our new rule](../decisions/each-stay-has-its-own-time.md) took the first export to show a change, so naming one more moved the time back.

**The fix.** An export of Patients dates no stay.

**The test.** `test_fresh_patients_undo_no_retraction` in `tests/test_fhir_series.py` fails for the same cause. The finder's script failed before the fix.
