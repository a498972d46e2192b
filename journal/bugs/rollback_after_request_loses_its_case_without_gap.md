# A rollback just after a request lost its case, with no gap

**How it showed.** It was a known issue, which an independent test of the documents' own admissions reproduced. Both disks of a site with a mirror went back to a snapshot just after a 202. The case and the asker were gone, and the trail looked whole.

**Cause.** The ledger heard of the trail's length up to a second after the answer.

**Fix.** [The gate](../decisions/an-answer-waits-for-its-events.md) holds the answer until the ledger knows.

**Tests.** `test_a_request_that_both_disks_lose_just_after_its_answer_leaves_a_gap` in `tests/test_trail.py`.
