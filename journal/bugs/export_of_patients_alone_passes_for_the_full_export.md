# An export of Patients alone passed for the full export

**Who found it.** An independent test of clients and connectors.

**How it showed.** A job fetched all Patients and Encounters beside each increment. The load exited with 0, and stored the last hours of a stay as the whole. The same happened to an increment that had a download log and no manifest.

**The cause.** Any request without `_since` counted as covering all the past, whatever its `_type`. The request in a log was not read.

**The fix.** An export that neither asked for Observations nor has any covers no time. A log's request counts as a manifest's does.

**What it costs.** A hole between increments of Patients alone is not noticed. Only a manifest dates an export, so neither is a hole between two exports that have only logs.

**The test.** `an_export_without_results_stands_for_no_part_of_a_stay` and `a_downloads_log_shows_an_increment_as_a_manifest_does` in `crates/fhir/tests/hospitals/series.rs`. Both failed first.
