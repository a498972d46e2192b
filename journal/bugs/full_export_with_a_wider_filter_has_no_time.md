# A full export with a wider filter was stored under an older time

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** A hospital added laboratory results to its `_typeFilter`. The old export could then replace the new one, and the next increment was refused for a hole that did not exist.

**The cause.** Our earlier fix kept an export with another filter out of the time and the coverage of a series, but applied its values.

**The fix.** [Each stay has its own times](../decisions/each-stay-has-its-own-time.md).

**The test.** `test_a_full_export_with_a_wider_filter_is_newer_and_can_be_continued` in `tests/test_fhir_series.py`. It failed before the fix.
