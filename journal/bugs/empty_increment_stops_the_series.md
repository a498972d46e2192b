# An increment without changes stopped the series

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** Its folder had only a manifest. The load was refused with it, for want of a file, and without it, for a missing increment.

**The cause.** A folder had to have a file of resources. That did no harm until holes were looked for.

**The fix.** A manifest is enough. Files that it lists are still demanded.

**The test.** `test_an_increment_without_changes_is_whole` in `tests/test_fhir_series.py`. It failed before the fix.
