# Empty rows can silence `too_small_to_hide`

**How it showed.** A hospital had over 280,000 rows, but fewer with a measurement. It got no warning, although its shared member had the noise of a small hospital, and [can give away an erased patient](../../docs/differencing.md#small-hospitals).
In the model card's records, 8.3% of hours are empty.

**Cause.** Since [learners skip empty hours](empty_hours_change_risk.md), the noise goes by measured rows. The warning still went by the store's count of all rows.

**Fix.** The warning is also given by the count that sets the noise, which is in the sum of the site's checkpoints.

**Cost.** Such a hospital is warned only once each of its shards has been trained. No format changes.

**Test.** `empty_hours::empty_rows_do_not_make_a_hospital_large_enough_to_hide_a_patient` in the federation tests.
