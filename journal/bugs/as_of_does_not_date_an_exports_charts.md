# `--as-of` did not date an export's charts

**Who found it.** An independent test of the latest fixes for charts.

**How it showed.** An older export without a manifest was loaded again with its own `--as-of`. It brought back a merge that a later one had undone, and an erasure took a stranger.

**The cause.** That time went only to the stays.

**The fix.** A chart that has no other time has that of `--as-of`.

**The test.** `fhir_increments::an_export_that_its_loader_dates_as_older_brings_back_no_merge` in the federation tests. It was not run without the fix, but the finder's script failed before and passed after.
