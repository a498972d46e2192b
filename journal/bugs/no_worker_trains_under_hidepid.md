# No worker trained under `hidepid`

**Found by.** An independent test of Ray and the workers.

**How it showed.** On a machine whose `/proc` hides other processes, every slice that took a second ended as a crash, and erasures stayed open.

**Cause.** A trainer keeps its memory private, so `hidepid` hides it even from its supervisor. The supervisor read `/proc` to see whether it was frozen, and ended on the error.

**Fix.** The supervisor asks `waitid` instead, and reads the trainer's processor time from its clock. The sweeps of lost runs also listed `/proc`, and would have called a hidden run gone. A worker's sweep now tries every possible process id under `hidepid`, and reads `/proc` where `prlimit` is refused. A site's own sweep ends only once the supervisor has let go of its folder's lock. That [was not enough](hidden_child_of_lost_run_keeps_erased_patient.md).

**What else was weighed.** Letting the trainer's memory be read would have shown it in `/proc`, and to every other process of its user.

**Cost.** Under `hidepid` a worker's sweep takes some seconds. Work in a forked copy of the trainer is not seen there, so it must not outlast `timeout`.

**Test.** `test_a_learner_trains_under_hidepid`, `test_a_sweep_ends_a_process_that_it_cannot_list_or_query` and `a_run_is_not_swept_while_a_supervisor_that_is_out_of_sight_holds_its_folder`.
