# A large frame with UUIDs took two rows under one key

**Found by** an outside test of clients.

**How it showed.** A frame of over 100,000 rows had UUIDs as ids, and two different rows under one key. Both counted as stored, and the later replaced the earlier.

**The cause.** The client could not cast a UUID to text, and skipped its check on the belief that the site would refuse such a column. The site takes it.

**The fix.** The client writes a UUID as the site does.

**The test** is `two_rows_under_one_key_are_refused_if_the_ids_are_uuids` in `tests/test_python_refusals.py`.
