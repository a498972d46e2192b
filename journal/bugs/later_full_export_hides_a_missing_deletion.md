# A later full export hid a missing deletion

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** Two full exports were named, and the server had deleted a pulse between them. That pulse was stored.

**The cause.** The second export was applied as an increment.

**It is open.** We refused a series if a full export lacked some Observations of a stay and repeated most. That refused [whole series](deletion_that_follows_a_later_full_export_refuses_the_series.md), and [its advice removed records](overlapping_increment_by_post_is_refused_and_the_advice_removes_records.md), so we undid it.
A manifest need not quote a `_since` that was sent in the request's body, so only a guess tells a full export from an increment. A further guess, by whether the oldest result is repeated, passed all our cases. We left it out, since each such guess so far has refused some honest job.

**The test.** `test_a_later_full_export_shows_that_a_deletion_is_missing` in `tests/test_fhir_series.py`, which is expected to fail.
