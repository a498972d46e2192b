# A run that the ledger had lost was never listed again

**How it showed.** A worker on another machine was [away](frozen_ray_node_keeps_erased.md) with a patient. The ledger was lost and recovered. Some time later the site lost its only disk, and the erasure became `complete`.

**Cause.** A run is noted on the site's disk and in the ledger, but each copy was written only once. Two losses, however far apart, took both. By reading, they did so in the other order too.

**Fix.** A site compares its runs with the ledger's list every three seconds (`crates/site/src/runs.rs`). It lists again what the ledger lacks, and writes a note for each run that only the ledger knows.

**Test.** `test_a_run_that_the_ledger_has_lost_is_listed_again_before_the_disk_is_lost_too` in `tests/test_custody.py`. Without the fix, the same steps ended in `complete`.

**Cost.** One small question to the hubs from each site every three seconds. A ledger that is restored to the middle of a run now shows that run as away at once, and not only at the site's next start, until it is swept or written off.
