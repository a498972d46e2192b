# A corrected number kept a stranger's stay out

**Who found it.** An outside test of the fix for [erased stays under merged ids](erased_stay_returns_under_the_merged_id_of_a_patient_of_two_hospitals.md), which had caused it. No release has it.

**How it showed.** Anna's number was mistyped on Bob's chart, and her stay was filed under him. The hospital mended both, and erased the stay under Bob. It was then suppressed under Anna too.

**The cause.** We had taken an equal encounter id for proof that two ids are one patient's, and so searched through every number that a chart had lost. But a misfiled stay has the same id under a stranger, and a mistyped number is just how it gets misfiled.

**The fix.** A shared number joins two charts here only while a merge names it. A merge that was dropped counts only if the two charts do not contradict each other.

**The test.** `test_a_stay_that_was_filed_under_a_stranger_loads_under_its_patient` in `tests/test_erased_stay_stays_out.py`.

**What it costs.** If two wrongly merged charts state no sex or date of birth, withdraw the two as you would a link before you load the stay under its patient.
