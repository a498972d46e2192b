# A large frame gave a padded stay two dates

**Who found it.** An independent test of clients and connectors.

**How it showed.** A frame of over 100,000 rows had one stay under two spellings, with the dates 2024 and 2004. It was loaded, although a site refuses those rows in a small frame.

**The cause.** The Python client keeps each stay within one piece, so that the site can compare its rows, but it compared ids as they were written.

**The fix.** It groups ids without their system, capitals, punctuation, spaces and leading zeros. That joins more than a site does, which only makes some pieces a little larger.

**What else was weighed.** Copying the site's exact rules into the client would need each system's declared form, and would be the same logic written twice.

**What it costs.** Nothing that we noticed.

**The test.** `test_two_dates_of_a_stay_refuse_a_frame_that_goes_in_pieces` in `tests/test_whole_calls.py`.
