# One patient's export stood in for everybody's night

**Found by** an outside test of exports.

**How it showed.** `Patient/7/$export` closed the gap that a missing night had left, and dated every stay.

**The cause.** A path without a Group, and any parameter that was not known, counted as choosing everybody. A new Group could also continue an export of any scope.

**The fix.** Any path or parameter that is not understood is a filter of its own. A request continues only exports that choose at least as much, apart from their Group's id.

**The test** is `a_request_for_a_part_stands_in_for_no_other` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** Nothing.
