# A download that failed before its last page passed for whole

**Found by** an outside test of exports.

**How it showed.** The log ended with the server's error on the second page. With `--fhir-replace`, 20 confirmed records became one.

**The cause.** The reader compared only the downloads that had begun, and the largest page's count of files.

**The fix.** [A download must be proved whole](../decisions/a-download-is-proved-whole.md).

**The test** is `no_failed_download_passes_for_what_the_server_held` in `crates/fhir/tests/hospitals/faults.rs`, and `test_a_failed_download_replaces_nothing` in `tests/test_fhir_series.py`.

**What it costs.** A hand-made log must now list its files.
