# A missing date of birth contradicted every date

**How it showed.** An independent test of the clients and connectors found it. pandas' `NaT` was sent as the text `NaT`. The site took it for a date that differs from all others, so an erasure by national number left both of a woman's charts in drafts.

**Cause.** `NaT` is an instance of `date`, and charts knew none of the null markers that tables know.

**Fix.** The client sends NaT, NaN and NA as null, in every optional field of a chart. The site reads a table's null markers as no date.

**What else was weighed.** Taking any unreadable text for no date would let `04/03/1950` agree with every date.

**Cost.** Charts that were sent with such a text must be sent again.

**Tests.** `test_a_missing_date_of_birth_is_no_date` in `tests/test_whole_calls.py`. It fails on the last release. `a_null_marker_is_no_date_of_birth` in `crates/site` checks the site.
