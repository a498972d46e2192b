# Pages in folders lost their download's log

**Found by** an outside test of exports.

**How it showed.** SMART's client keeps each page in a folder below its log. A missing night of increments by POST passed, and a whole download without quoted requests was refused.

**The cause.** Every log above a manifest was taken for that of a series, and dropped. Pages were joined only by a quoted request.

**The fix.** A manifest takes from a log in the folder above it the download that has its time. Pages with one time are one export unless they quote different requests.

**The test** is `every_honest_download_loads_even_with_a_doubled_file` in `crates/fhir/tests/hospitals/faults.rs`, and the test of failed downloads beside it.

**What it costs.** The folder above each manifest is listed once.
