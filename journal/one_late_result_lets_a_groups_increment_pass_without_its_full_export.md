# One late result let a Group's increment pass without its full export

**Found by** an independent test of series of FHIR exports.

**How it showed.** A stay was stored without its first 47 hours, since the increment had a reading from ten minutes before its `_since`.

**The cause.** Any result from before `_since` counted as the stay's beginning.

**The fix.** A first result does not count if it is over an hour after the start, and nearer to `_since` than to the start.

**The test.** `test_a_result_from_just_before_since_is_not_a_stays_beginning` in `tests/test_fhir_series.py`, which was seen to fail.
