# A request that got 503 erased for good

**How it showed.** An independent test of the journal's and the documents' own admissions found it. Without a quorum of keepers, a request gets 503 and is carried out. The guide, the OpenAPI document and the Python client all said that 503 means "not done".

**Cause.** Those texts promised what no system can know once a message has left it.

**Fix.** On a route that changes anything, the reply itself says that the request may have been carried out, and so do the documents. A 503 for overload still says that nothing was done.

**What else was weighed.** Holding the erasure back until the keepers have it would not make 503 mean "not done", since the hub's reply can still be lost. It would also keep a patient in the model during an outage.

**Cost.** None.

**Tests.** `test_a_503_says_that_the_request_may_have_been_carried_out` in `tests/test_whole_calls.py`. It fails on the last release.
