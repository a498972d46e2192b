# The log of a failed night hid the gap that it left

**Found by** an outside test of exports.

**How it showed.** A night left only a log with a request and two errors. The series loaded with exit 0, without that night's results and retraction.

**The cause.** The errors were not read, so the log passed for an increment without changes. Its lack of a time then wiped out the end of the night before.

**The fix.** [A download must be proved whole](../decisions/a-download-is-proved-whole.md). An export without a time no longer moves the end of its series.

**The test** is `no_failed_download_passes_for_what_the_server_held` in `crates/fhir/tests/hospitals/faults.rs`.

**What it costs.** A folder without a manifest no longer closes a gap between two that have one.
