# A stay kept the time of its full export for good

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** A Group's increments followed an export of everything. After the upgrade, a finished stay's new onset was refused as outdated each night.

**The cause.** [Our new rule](../decisions/each-stay-has-its-own-time.md) let one strand continue another, but never moved the end of the first.

**The fix.** A strand ends where its continuations do.

**The test.** `test_a_groups_increments_date_the_export_that_they_continue` in `tests/test_fhir_series.py`. It failed before the fix.
