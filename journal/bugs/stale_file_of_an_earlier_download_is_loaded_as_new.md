# A file of an earlier download was loaded as new

**Found by** an outside test of exports.

**How it showed.** SMART's client reuses its folder. Last week's second file of results remained, and a fresh start kept five deleted results.

**The cause.** The reader asked only whether files were too few.

**The fix.** [A download must be proved whole](../decisions/a-download-is-proved-whole.md). The files must be exactly those that are listed.

**The test** is `no_failed_download_passes_for_what_the_server_held` in `crates/fhir/tests/hospitals/faults.rs`.

**What it costs.** A file that was added to an export by hand, such as of Locations, needs a folder of its own. Without counts, the message can only guess which file is the stale one, and names the oldest.
