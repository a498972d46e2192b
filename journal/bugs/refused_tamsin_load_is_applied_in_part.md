# A refused `tamsin load` was applied in part

**How it showed.** A later independent test of the clients and connectors found it. The last of 200,000 rows had another hospital's id, which a feed's token may not name. Most of the file was stored before the site refused it.

**Cause.** The command checked systems and forms, but not the token's rights.

**Fix.** It first has the site confirm that the token may use every system that the ids name. It also checks the length of each stay whose hours are in order.

**What else was weighed.** Sending every request twice would double the cost of each load.

**Cost.** One more call, if any id names its system.

**Tests.** `test_a_load_stores_nothing_if_its_last_id_is_another_hospitals` in `tests/test_whose_stays.py`.
