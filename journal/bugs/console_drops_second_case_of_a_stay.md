# The console dropped a stay's second case

**How it showed.** An independent test of clients and connectors found it. An officer reviewed a stay that was erased already, under a new case. The page said "One stay: erased", but her case was in no trail, search or export.

**Cause.** The page went straight to the earlier request's progress, and sent nothing.

**Fix.** It says that the stay was requested before, links to that request, and offers **Record this request too**.

**Cost.** The earlier request's progress is one click further away.

**Tests.** `test_a_second_case_of_an_erased_stay_is_recorded` in `tests/test_console_truth.py`.
