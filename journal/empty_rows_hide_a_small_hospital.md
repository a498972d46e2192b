# Empty rows can silence `too_small_to_hide`

**This is open.**

**How it shows.** A hospital has over 280,000 rows, but fewer with a measurement. It gets no warning, although its shared member has the noise of a small hospital, and [can give away an erased patient](../docs/differencing.md#small-hospitals).
In the model card's records, 8.3% of hours are empty.

**Cause.** Since [learners skip empty hours](empty_hours_change_risk.md), the noise goes by measured rows. The warning still goes by the store's count of all rows.

**Why it is open.** The store keeps no count of measured rows, so the warning would have to take it from the base's checkpoints. That was not tried.

**Meanwhile.** Count the rows that have a measurement. If they are fewer than 280,000, consider `contribute = false`.

**Test.** `empty_hours::empty_rows_do_not_make_a_hospital_large_enough_to_hide_a_patient` in the federation tests is expected to fail.
