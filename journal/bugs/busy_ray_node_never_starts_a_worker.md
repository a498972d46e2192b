# A busy Ray node never started a worker

**Found by.** An independent test of Ray and the workers.

**How it showed.** Beside two busy programs, a worker needed over 15 seconds to start. Each was ended at that point, and erasures never completed.

**Cause.** The tunnel's timer for idle workers ran from the start, and only the worker's first message stopped it.

**Fix.** From the site's connection until its first message, a worker counts as working. The site's `timeout` judges it.

**What else was weighed.** A longer timer would only have needed a busier node.

**Cost.** A worker that hangs while it starts holds its place until `timeout`.

**Test.** `test_a_worker_that_has_yet_to_speak_is_not_ended_as_idle`.
