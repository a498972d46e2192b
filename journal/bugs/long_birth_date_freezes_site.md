# A date of birth of 5 MB froze a site

**Who found it.** An independent test of access and stress.

**How it showed.** A `load` token sent four charts, each with 49,999 numbers and a `birth_date` of 5 MB. The site answered nothing for over a minute.

**The cause.** Text in place of a date is hashed with each id of its chart, and its length had no limit. That made 250 GB of hashing for each request, on the threads that serve predictions.

**The fix.** A date of birth of over 128 bytes gets 422 before anything is hashed. With at most 50,000 ids in a request, that bounds the work.

**What else was weighed.** Hashing the text once and then keying the hash for each id would change the hashes that ledgers already keep.

**What it costs.** Nothing, since no date is that long.

**The test.** `test_a_long_text_in_place_of_a_date_of_birth_is_refused` in `tests/test_bounds.py`.
