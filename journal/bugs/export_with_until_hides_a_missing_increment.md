# An export with `_until` hid a missing increment

**Found by** an independent test of the fixes for partial input.

**How it showed.** A history was fetched in three windows, and the middle one was not named. The load exited with 0, and stored two of a stay's four hours as the whole.

**The cause.** Each export was taken to reach up to its `transactionTime`, whatever its request said.

**The fix.** An export's time is the earlier of that and its `_until` or `_till`. The same time orders the exports, and is the one that the site is told.

**What else was weighed.** A series whose last export has `_until` could count as partial. That would stop every job that exports up to midnight.

**The cost, and what is left.** Such a series is taken for the server's state at that time, although it lacks the resources that have changed since.

**The test.** `an_export_ends_where_its_request_does` in `crates/fhir/tests/hospitals/series.rs`.
