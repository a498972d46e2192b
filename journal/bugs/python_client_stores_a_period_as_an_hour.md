# The Python client stored a period as an hour

**Who found it.** An independent test of the clients at 06b20d1d suspected it.

**How it showed.** A frame whose `hour` held pandas periods was loaded without an error.

**The cause.** Parquet has a period as a bare count since 1970, so the site saw a whole number.

**The fix.** The client refuses periods in that column before it sends anything.

**The test.** `test_a_period_is_no_hour` in `tests/test_python_refusals.py`.

**The cost.** Such a frame must be given whole hours. A Parquet file that pandas wrote, and that is sent by other means, is still read as numbers.
