# A doubled file hid a missing one

**Found by** an outside test of exports.

**How it showed.** A folder had one file of results twice and lacked another, and loaded with exit 0.

**The cause.** Files were counted, and never compared with each other.

**The fix.** Files that begin with the same resource count once, which also covers a copy that was cut short. If they differ, the download is refused. Two requests may each bring the same Patients, and a server may repeat its notices, so those count as often as they are there.

**The test** is `no_failed_download_passes_for_what_the_server_held` in `crates/fhir/tests/hospitals/faults.rs`.

**What it costs.** A server that lists two identical files of results is refused.
