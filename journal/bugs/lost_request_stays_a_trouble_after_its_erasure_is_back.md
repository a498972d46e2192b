# A lost request stayed a trouble after its erasure was back

**Found by.** A lead from [the tests of 84abcf5a](../reviews/outside-tests-of-84abcf5a.md#leads), which we then showed on real processes.

**How it showed.** One hospital approved a draft of another's patient, and every node was restored. The first named the request as `requests_lost`. The holder then restored the erasure, but the trouble stayed.

**The cause.** Only a new request at the same site, or the erasure of one of its own patients, ended that trouble.

**The fix.** While a site names lost requests, it looks them up every three seconds, and stops naming those that the ledger has. The line `requests_lost` stays in the trail, since it was true when it was written. After a restart the trouble shows again for those seconds.

**The test.** `test_a_lost_request_is_no_trouble_once_another_hospital_has_restored_it` in `tests/test_restored_trails.py`. It failed before the fix.
