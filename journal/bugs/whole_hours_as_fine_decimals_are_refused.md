# Whole hours were refused as fine decimals

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** The hour 3 as DECIMAL(65, 30) was not a whole number.

**The cause.** Two rounded floats were divided.

**The fix.** A whole decimal is divided exactly in every column.

**The test.** `test_parquet_from_arrow` in `tests/test_parquet.py`. It failed before the fix.
