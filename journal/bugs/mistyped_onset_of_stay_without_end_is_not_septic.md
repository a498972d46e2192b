# A mistyped onset left a stay without an end free of sepsis

**Found by** an independent test of the fixes for files and calls.

**How it showed.** An onset 45 years ahead loaded every hour of a stay as healthy, if its Encounter had no end.

**The cause.** A late onset was compared only with `period.end`.

**The fix.** Without an end, it is compared with the stay's last result.

**What else was weighed.** The present would not catch a wrong year in an old stay.

**The cost, and what is left.** None.

**The test.** `an_onset_that_is_far_from_its_stay_is_refused` in `crates/fhir/tests/hospitals/meanings.rs`.
