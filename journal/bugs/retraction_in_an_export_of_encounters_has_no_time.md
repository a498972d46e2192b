# An older export brought back a stay that an export of Encounters had retracted

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** An increment of `_type=Encounter` retracted a stay. The older full export then stored it again under `--fhir-replace`, with exit 0.

**The cause.** Our fix for exports of Patients let only exports of results date a series, so the retraction was stored as of the full export.

**The fix.** [Each stay has its own times](../decisions/each-stay-has-its-own-time.md).

**The test.** `test_an_export_of_encounters_dates_its_retraction` in `tests/test_fhir_series.py`. It failed before the fix.
