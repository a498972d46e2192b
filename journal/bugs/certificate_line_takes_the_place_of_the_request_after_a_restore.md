# A certificate's line took the place of another hospital's request

**Found by.** An outside test of this release's fixes, before it was released.

**How it showed.** Site-2 erased a patient or a stay, and an auditor fetched the certificate at site-1. Every node was then restored from an older backup, with the later trails. The erasure came back as site-1's request, dated at the fetch.
A stay is held by whoever asked for it, so its erasure became complete while site-2 still stored it.

**Cause.** To keep an officer from dismissing a certified erasure, a line `certificate_issued` had been made to count as a deed of the site that wrote it. But any hospital can issue any certificate.

**Fix.** The line counts only for an erasure that the same trail shows this site to have requested.

**What is left.** If the asking hospital's trail is lost too, another hospital's certificate line does not bring the erasure back, as in earlier releases.

**Test.** `test_a_certificate_of_another_hospitals_erasure_makes_no_request_of_this_one` in `tests/test_restored_trails.py`.
