# A series with logs and no manifests hid a missing increment

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** Some download programs keep only `log.ndjson`. A series of such folders loaded although it lacked an increment, and an old one could replace newer values.

**The cause.** Only a manifest gave an export its time. A log's `requestParameters` were not read either.

**The fix.** Where there is no manifest, the log's `transactionTime` orders and dates the export. Its parameters count as a part of the request.

**The test.** `test_logs_show_a_missing_increment_and_an_older_export_as_manifests_do` in `tests/test_fhir_series.py`. It failed before the fix.
