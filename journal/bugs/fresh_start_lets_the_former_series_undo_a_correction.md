# A fresh start let the former series undo a correction

**Found by** an independent test of series of FHIR exports.

**How it showed.** A pulse went from 80 to 180 and back, and the hospital started afresh. The former series as far as the mistake, with a new increment of laboratory results, brought 180 back. This was new with [an earlier fix](value_corrected_before_a_fresh_start_cannot_be_retracted.md).

**The cause.** That fix restarted the count of versions, and relied on the stay's time to keep the former series out. A narrow increment raises that time.

**The fix.** The count restarts only for a value that was corrected once. No part of the former series then has the stored value and ends in another.

**What is left.** A value that was corrected twice before a fresh start needs `--fhir-replace` to change again, as it did at d5d8d780. We chose that refusal over a wrong value.

**The test.** `test_a_fresh_start_lets_no_former_series_undo_a_correction` in `tests/test_fhir_series.py`, which was seen to fail.
