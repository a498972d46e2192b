# A second request in a log hid the failure of the first

**Found by** an outside test of exports.

**How it showed.** The request for results failed, the one for Patients succeeded, and the folder passed for whole.

**The cause.** Each request in a log made the reader forget the one before.

**The fix.** A download takes the place of an earlier one only if it asks for at least as much. All others must be whole, and their files must be there.

**The test** is `no_failed_download_passes_for_what_the_server_held` in `crates/fhir/tests/hospitals/faults.rs`, and `a_download_may_be_retried_or_resumed_and_lack_an_unused_type` in `crates/fhir/tests/hospitals/downloads.rs`.

**What it costs.** A job that empties its folder, keeps the log and asks for a new Group each night is refused, since that looks like two Groups of which one was overwritten.
