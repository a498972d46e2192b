# A damaged Parquet page was stored despite its checksum

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** One flipped bit stored a stay under a stranger's id. A sound file with decimals of over 16 bytes was refused.

**The cause.** The library was built without its feature `crc`, and decimals were read only as 128-bit integers.

**The fix.** That feature is on, and wider decimals are read as big integers.

**The test.** `test_a_page_that_fails_its_checksum_is_refused` and `test_parquet_from_arrow` in `tests/test_parquet.py`. Both failed before the fix.
