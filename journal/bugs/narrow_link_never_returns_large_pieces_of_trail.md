# Over a narrow link, large pieces of the trail never came back

**How it showed.** A review of the journal's own admissions found it. An emptied site on a link of 0.4 Mbit/s kept that link busy, never had its trail back, and answered 503 about erasures for good. [An earlier fix](narrow_link_never_returns_trail.md) had only moved the limit, to about 200 kbit/s, and larger pieces had moved it back.

**Cause.** Every call to a hub had eight seconds. A piece of 512 KiB needs ten on that link, so the site gave up each time and asked for the same piece again.

**Fix.** A question for deposits has ten minutes more (`protocol/src/site/core.rs`). It is sent again on each new session, like any call. Clients do not wait for it: theirs still get 503 after ten seconds.

**What else was weighed.** Smaller pieces would not help the deposits that ledgers have already. Fetching a piece in ranges needs a new message, which an older hub cannot answer. No deadline at all would turn one lost reply into a hang.

**Cost.** By arithmetic, a link below 7 kbit/s is still too narrow. That was not tried.

**Tests.** `test_an_emptied_site_takes_its_trail_back_over_a_narrow_link` in `tests/test_office.py`, at 400 kbit/s with large pieces.
