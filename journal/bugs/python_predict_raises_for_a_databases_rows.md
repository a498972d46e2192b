# `predict` raised for a database's rows, and sent a masked value as zero

**Found by** an outside test of clients.

**How it showed.** A `Decimal` or a `date` raised `TypeError`. NumPy's masked value was sent as 0.0, which gave another risk with no warning.

**The cause.** `plain` knew neither, and `numpy.ma.masked.item()` is 0.0.

**The fix.** A prediction's values now pass through the same function as a chart's, which knows all three.

**The test** is `a_databases_row_is_taken_and_a_masked_value_is_missing` in `tests/test_python_connections.py`.
