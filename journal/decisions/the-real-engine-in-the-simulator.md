# The real engine in the simulator

**Problem.** The simulator ran the protocol against a 150-line stand-in for the unlearning engine, whose disk was two sets of patients. So
it could not see what `complete` is about: bytes in files. A restored site answered with erased patients still on its disk,
and 100,000 seeds had passed, because the stand-in forgot a patient and wiped them in one step.

**Options.** A deterministic scheduler for the real threads (`shuttle`, `madsim`) would leave the engine as it was, with its
rules mixed into threads and clocks, and would need every lock and sleep swapped at build time. I chose to take the threads
out instead, and built only that. The `Scheduler` is told what happened and what time it is, and answers with reports, jobs and an
alarm. `runner.rs`, some 60 lines, gives it threads. A job has two stages and a delivery, so that a seed can put an erasure between
the reading of a slice and the writing of its checkpoint. The channels by which each trainer and the sweeper got their results are gone.

**The oracle reads bytes.** The tiny learner copies a mark of each patient into its checkpoints. After every change, all files
are scanned for marks, in both their cached and their synced content, deleted ones too until the folder is synced.

**Cost.** About 17 ms of CPU for a seed; the stand-in was documented at about 6. 10,000 seeds took 11 s of a 32-core VM that was busy with other
work, in the test profile: some 3,500 seeds a minute for each core.

**What it found.**

- On its first run, before the fix was in, 114 of 2,000 seeds had a restored site serve before its disk was purged.
- One seed had a backup from the midst of an erasure, with the records gone and a checkpoint left. The checkpoint was deleted at
  the start, but the folder was never synced, so a power cut could have brought it back. A site now sweeps durably before it catches up.
- Two seeds of 10,000 had an engine call itself idle while the records of a failed load were still waiting to be removed.
- Two of 40,000 had records rot before they were trained. No head changed, so the site went on saying that it held them.

**What it leaves out.** The races within `runner.rs` and `inbox.rs`, and between a load and the scheduler, since a simulated load
is one step. The threaded tests in `unlearn/src/tests` cover those.
