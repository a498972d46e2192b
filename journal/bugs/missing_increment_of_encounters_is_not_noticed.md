# A missing night of Patients and Encounters went unnoticed

**Found by** an outside test of exports.

**How it showed.** The night that retracted a stay was missing, and the stay was stored with exit 0.

**The cause.** Gaps were looked for only among the requests for results.

**The fix.** The same check runs for each of the four types.

**The test** is `a_missing_increment_of_any_type_is_a_gap` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** Nothing.
