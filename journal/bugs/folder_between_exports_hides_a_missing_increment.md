# A folder between two exports hid a missing increment

**Who found it.** An independent test of the fixes to stays and series of exports.

**How it showed.** An export of laboratory results alone, or one of Patients whose request was not quoted, lay between a full export and the second increment. The load took the series as whole.

**The cause.** Our first fix knew only a quoted `_type`. Any other export without `_since` covered all the past.

**The fix.** An export covers time only if it has Observations or deletions, or is an increment that asked for Observations. A later full export must also have no `_typeFilter` for them, or that of the first.

**What it costs.** An increment with a narrower filter than its full export still passes for whole. Refusing it would stop jobs that filter out only what Tamsin does not read.

**The test.** `an_export_of_other_results_neither_hides_a_hole_nor_dates_the_series` in `crates/fhir/tests/hospitals/series.rs`, which failed first.
