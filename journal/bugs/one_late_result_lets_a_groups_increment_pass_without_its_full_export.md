# One late result let a Group's increment pass without its full export

**Fixed since** by [one rule for what an export is](../decisions/what-one-export-is.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** A stay was stored without its first 47 hours, since the increment had a reading from ten minutes before its `_since`.

**The cause.** Any result from before `_since` counted as the stay's beginning.

**It is open.** We tried to ignore a first result that is nearer to `_since` than to the start. That passed this case, but would refuse a whole stay whose first result is late, so we left it out.

**The test.** `test_a_result_from_just_before_since_is_not_a_stays_beginning` in `tests/test_fhir_series.py`, which is expected to fail.
