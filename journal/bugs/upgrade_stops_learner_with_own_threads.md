# An upgrade stopped a learner that had its own `threads`

**Found by.** An independent test of the operator's tools.

**How it showed.** A learner written for 6881317d had `threads = 0` as a setting of its own. After the upgrade its worker exited at every start, so no erasure completed. The model spec pins the file, so nobody could edit it.

**Cause.** d5d8d780 gave that attribute a meaning, refused other values, and still claimed the earlier package's fingerprint.

**Fix.** Anything but a whole number above 1 means one thread, as it did in 6881317d.

**What else was weighed.** An own `threads = 4` cannot be told from one that was written for d5d8d780, since both have the same fingerprint. It gets four threads. If that changes the sample's bits the site refuses to train and says so, and the changelog gives the step.

**Cost.** `tamsin learner check` no longer points out a mistaken value.

**Test.** `test_a_learner_may_use_the_name_threads_for_what_is_no_count`.
