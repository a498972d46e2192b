# A series with a missing day passed for whole

**How it showed.** A later independent test of the clients and connectors found it. The download of the day that withdrew a stay had failed. The next load exited with 0, and the stay remained.

**Cause.** An increment's `_since` was never compared with the export before it.

**Fix.** A `_since` that is later than the `transactionTime` before it makes the series partial.

**What else was weighed.** A few minutes of slack would hide exactly the changes of those minutes.

**Cost.** A job that takes `_since` from its own clock must take it from the last manifest, as the standard asks.

**Tests.** `a_series_that_lacks_an_increment_is_partial` in `crates/fhir/tests/hospitals/series.rs`.
