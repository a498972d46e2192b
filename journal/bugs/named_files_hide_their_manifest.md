# Naming an export's files hid its manifest

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Who found it.** A test of the clients and connectors, on 84abcf5a. It left this as a lead.

**How it showed.** `tamsin load export/*.ndjson` loaded an export that its manifest showed to be partial.

**The cause.** Each named file was an export by itself, so the manifest beside them was never read.

**It is open.** We joined named files to the manifest beside them, and [had to undo that](named_files_still_hide_their_manifest.md).

**The test.** `test_a_manifest_counts_if_all_the_files_beside_it_are_named` in `tests/test_fhir_series.py`, which is expected to fail.
