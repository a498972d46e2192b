# Another unit's export, or a deleted Patient, hid a missing increment

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** A series lacked its first increment. It loaded with exit 0 if an export of another Group, or one of Patients with a `deleted` file, lay in that hole.

**The cause.** Any deletion counted as news of results, and the request's Group was not compared.

**The fix.** An export [continues only those that chose their Observations as it does](../decisions/each-stay-has-its-own-time.md), and deletions count only where Observations were asked for.

**The test.** `test_an_export_of_something_else_neither_covers_nor_dates_a_stay` in `tests/test_fhir_series.py`. It failed before the fix.
