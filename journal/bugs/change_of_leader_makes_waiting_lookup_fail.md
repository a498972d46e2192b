# A change of leader made a waiting lookup fail

**How it showed.** An independent test of the core under faults found it. A hub restarted twelve seconds into a lookup with `?wait=complete`. The client got 503 after 38 seconds, instead of 200 after 30.

**Cause.** The site sent the query to its next session with the whole wait again, while its own deadline counted from the first sending.

**Fix.** A query waits only for what is left before its deadline (`protocol/src/site/requests.rs`).

**What else was weighed.** Moving the deadline instead would let each change of leader add 30 seconds.

**Tests.** `tests/test_waiting_lookup.py`.
