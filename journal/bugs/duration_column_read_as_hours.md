# A duration's seconds were stored as hours

**How it showed.** An independent test of the clients and connectors found it. `hour` was the difference of two times in pandas. The site stored 3600 and 7200 as hours, and said nothing.

**Cause.** Parquet has a duration as a bare integer. Only the writer's own schema in the file says what it is.

**Fix.** The reader looks at Arrow's schema, with `arrow-ipc`, and at Spark's, and refuses a duration in any column. Spark's form was not tried with Spark.

**What else was weighed.** Converting it would need a rule for parts of an hour, and for whether the first hour is 0 or 1.

**Cost.** `arrow-ipc` is linked into the program.

**Tests.** `test_a_frames_types_are_read_as_they_are_meant_or_refused` in `tests/test_whole_calls.py`. It fails on the last release.
