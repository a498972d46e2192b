# An onset of 1970 made a healthy stay septic

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. A database wrote 1970-01-01 for want of a time, and every hour of the stay was labelled septic.

**Cause.** An onset was never compared with its stay.

**Fix.** An onset that is over 180 days before the stay's start, or after its end, refuses the load.

**What else was weighed.** A list of placeholder dates would miss a mistyped year, and refuse synthetic stays of the 1950s. Refusing any onset before the stay would refuse patients who arrive septic.

**Cost.** A wrong onset within half a year still passes.

**Tests.** `an_onset_that_is_far_from_its_stay_is_refused` in `crates/fhir/tests/hospitals/meanings.rs`.
