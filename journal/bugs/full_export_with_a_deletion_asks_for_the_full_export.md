# A full export that listed a deletion asked for the full export

**Found by** an outside test of loads.

**How it showed.** The load stored everything, and exited with 4 every night.

**The cause.** Any deletion of an unknown result in the first export was taken for a sign of an increment.

**The fix.** That sign counts only if the request does not show that it is full. If the site holds the deleted value from earlier exports, it refuses the stay, as for any value that a series does not explain.

**The test** is `a_full_export_may_list_a_deletion` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** Nothing.
