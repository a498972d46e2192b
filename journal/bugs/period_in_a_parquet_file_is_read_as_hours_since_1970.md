# A period in a Parquet file was read as hours since 1970

**Found by** an outside test of clients.

**How it showed.** A table whose `hour` was a period of pandas loaded with exit 0, and its hours were stored as about 475,000.

**The cause.** Only the Python client knew periods, and only in the column `hour`. The reader of files looked for durations alone.

**The fix.** The reader of Parquet refuses a period in any column that it reads. The client's own check is deleted, since a frame reaches the same reader.

**The test** is `a_period_that_pandas_saved_is_no_number` in `tests/test_parquet.py`.
