# Categorical ids crashed the Python client

**How it showed.** An independent test of the clients and connectors found it. A Polars frame with a Categorical `patient_id` raised `ArrowNotImplementedError`.

**Cause.** pyarrow cannot write a dictionary of string views as Parquet.

**Fix.** The client turns such a column into plain text.

**Cost.** The column is copied.

**Tests.** `test_a_frames_types_are_read_as_they_are_meant_or_refused` in `tests/test_whole_calls.py`. It fails on the last release.
