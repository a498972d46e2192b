# A packed file was evaluated at another hospital

**How it showed.** An independent test of the clients and connectors found it. `site-2.csv.gz` was scored by site-1, so patients that site-2 had trained on passed for held out.

**Cause.** The command took `site-2.csv` for the name of the hospital.

**Fix.** It finds the name with the function that `tamsin load` uses.

**Cost.** None.

**Tests.** `test_a_packed_file_is_evaluated_at_the_site_that_it_is_named_after` in `tests/test_whose_stays.py`.
