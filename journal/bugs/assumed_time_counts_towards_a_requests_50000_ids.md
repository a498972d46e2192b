# An assumed time counted towards a request's 50,000 ids

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** A request of charts with 34,000 ids and assumed times got 422.

**The cause.** The mark of an assumed time is the chart's own id once more, and the request's size counted it.

**The fix.** The size leaves the mark out.

**The test.** [Its script](../../tests/known_bugs/fixed/assumed_time_counts_towards_a_requests_50000_ids.py), which failed without the fix.
