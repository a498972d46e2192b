# Filters that cut through stays passed

**Found by** an outside test of exports.

**How it showed.** A filter by time passed if it came second. So did filters by `status` or `issued`, and a `_since` that was no time.

**The cause.** The reader knew two bad parameters, and only in one place.

**The fix.** The rule is turned round: Observations may be chosen only by category, code, patient or encounter. An increment may choose nothing by its status, since a retracted resource stops matching. A time that cannot be read makes the export partial.

**The test** is `a_request_that_may_cut_through_a_stay_is_partial` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** An export with `status=final` needs `--fhir-partial`, since it lacks corrected results.
