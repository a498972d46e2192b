# A card dropped a sex in silence

**Found by** an outside test of cards and loads.

**How it showed.** With `"gender": "Male"` the card gave another risk, and no warning.

**The cause.** The code was compared exactly, and only a load reported another.

**The fix.** Capitals are read, on both paths. Any other code, such as `M`, gets a warning. A date of birth that is a placeholder, or follows the admission, likewise gives no age and is reported.

**The test** is `a_sex_or_an_age_is_read_or_warned_of` in `crates/fhir/tests/hospitals/prefetches.rs`.

**What it costs.** Nothing.
