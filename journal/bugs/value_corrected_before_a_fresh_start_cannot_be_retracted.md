# A value that was corrected before a fresh start could not be retracted

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** A hospital started afresh with `--fhir-replace`. The new series then retracted a pulse that the former one had corrected, and was refused for that stay.

**The cause.** The site still demanded as many versions of that value as the former series had.

**The fix.** A dated replacement starts the count afresh for each stored value that was corrected once. The cell is marked, so that only a dated load can change it from then on.

**What is left.** A cell whose value was [removed](hour_emptied_before_a_fresh_start_refuses_the_new_series.md) or [corrected twice](fresh_start_lets_the_former_series_undo_a_correction.md) keeps its count, or an old export that is named with a later one could bring the value back.

**The test.** `test_a_fresh_series_can_retract_a_value_that_the_former_one_corrected` in `tests/test_fhir_series.py`, which was seen to fail.
