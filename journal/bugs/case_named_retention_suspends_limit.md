# A case that was named like a batch suspended the limit on age

**Found by** an independent test of access and stress.

**How it showed.** Cancelling an ordinary list under the reference `retention-review-7` suspended the hospital's limit, and an erasure under it was listed as a batch.

**The cause.** A batch was known by how its reference began.

**The fix.** A batch has only stays, and its reference ends with the digest of those very stays, as it always has.

**What else was weighed.** A mark in the event would not cover the trails that exist. To refuse the prefix would break the references that offices use.

**The test.** `test_a_case_that_is_named_like_a_batch_is_none`.
