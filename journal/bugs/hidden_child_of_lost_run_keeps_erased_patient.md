# A hidden child of a lost run kept an erased patient

**Found by.** An independent test of the operator's tools.

**How it showed.** Under `hidepid`, a learner forked a child into a process group of its own, and its supervisor was killed. A later erasure completed while the child still had the patient's inputs. Not even a restart of the site ended the child.

**Cause.** [The fix for `hidepid`](no_worker_trains_under_hidepid.md) taught only a worker's sweep to try every process id. The site's own sweep listed `/proc`, which hides the child. It then removed the folder by which the next worker would have found the run.

The child had also inherited the worker's connection. So on any machine, the site noticed the supervisor's death only after `timeout`.

**Fix.** Under `hidepid` the site tries every process id too, both for a lost run and when it starts. It asks `prlimit` for a hidden process's mark, and waits until the process's handle says that it has ended. A copy of the trainer that Python forks lets go of the connection.

**What else was weighed.** The sweep could have been left to a worker. But erasures would then wait for ever once the learner's command was gone, and a site that starts has no list of its local runs to hand over.

**Cost.** Under `hidepid`, each pass of a sweep makes one system call for every possible id, of which there are up to four million. Every start of a site makes at least one pass.

**What was left.** Neither `/proc` nor `prlimit` shows the mark of a hidden process that has another group id than the site. So under `hidepid` a worker now refuses to run if its command has changed only its group, as `sg` does. `test_under_hidepid_a_worker_may_not_change_its_group` was seen to fail without that.

**Test.** `test_a_hidden_fork_of_a_lost_run_is_gone_before_its_patients_erasure_is_complete`.
