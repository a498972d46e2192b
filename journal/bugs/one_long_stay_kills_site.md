# A prediction of 20 kB killed a site

A Parquet body of 20 kB held one stay of two million hours. With members, scoring it took gigabytes, and a site with 2 GiB to spare aborted.

**Cause.** A request's rows had a bound, and one stay had none. A model makes the features of a whole stay at once.

**Fix.** A stay in a request may have rows for 20,000 hours, on every route, also after two spellings of its patient's id are joined. A longer one gets 413. A request may have 4 million rows,
since the 8 million that it could have took 1.8 GB before any model ran.

**Test.** `bounds::a_stay_may_last_two_years_and_a_longer_one_is_refused_on_every_route`.

**Cost.** A stay of over 833 days gets no risk unless its oldest hours are left out, and a request of over 4 million rows must be split. Stays that are stored already are kept, and can be erased.
