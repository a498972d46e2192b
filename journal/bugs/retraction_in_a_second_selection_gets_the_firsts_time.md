# A retraction got another selection's time

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** A laboratory export retracted a result, and was loaded with older vital signs. An earlier laboratory export then brought the result back.

**The cause.** [Our new rule](../decisions/each-stay-has-its-own-time.md) counted only exports that changed a row, and this one had no row to change.

**The fix.** A stay is at least as new as every export that has one of its results or retractions.

**The test.** `test_a_retraction_has_the_time_of_its_own_selection` in `tests/test_fhir_series.py`. It failed before the fix.
