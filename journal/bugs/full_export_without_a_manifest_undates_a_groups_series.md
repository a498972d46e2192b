# A full export without a manifest left its series without a time

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** An older part of a Group's series deleted confirmed hours under `--fhir-replace`.

**The cause.** The undated export was a strand by itself, [whose end never moved](stay_of_a_continued_export_refuses_new_labels_for_good.md).

**The fix.** A strand ends where its continuations do.

**The test.** `test_a_groups_increments_date_the_export_that_they_continue` in `tests/test_fhir_series.py`. It failed before the fix.
