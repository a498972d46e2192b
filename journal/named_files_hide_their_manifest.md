# Naming an export's files hid its manifest

**Who found it.** A test of the clients and connectors, on 84abcf5a. It left this as a lead.

**How it showed.** `tamsin load export/*.ndjson` loaded an export that its manifest showed to be partial.

**The cause.** Each named file was an export by itself, so the manifest beside them was never read.

**The fix.** If the named files are all the resources of a folder that has one manifest, that folder is loaded.

**What else was weighed.** Refusing such a call would have stopped jobs whose exports are whole.

**The test.** `test_a_manifest_counts_if_all_the_files_beside_it_are_named` in `tests/test_fhir_series.py`. It failed before the fix.
