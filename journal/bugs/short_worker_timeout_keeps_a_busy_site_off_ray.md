# A short timeout for workers kept a busy site off Ray

**Found by.** A chaos test with members on Ray, at a load of 680.

**How it showed.** The site said that the cluster did not answer, every five seconds for five minutes, and never trained.

**The cause.** By reading, the placer had only the workers' `timeout` to load Ray and join, which that test sets to 5 s. A worker sends pulses while it computes, but a placer does not.

**The fix.** A placer gets at least a minute to join.

**What it costs.** Under a shorter `timeout`, a silent cluster takes that minute to show as trouble.

**The test.** `a_short_timeout_for_workers_leaves_a_placer_time_to_join` in `crates/worker/src/cluster/mod.rs`, which we did not run without the fix, and the chaos test itself.
