# A killed supervisor's run kept an erased patient

**How it showed.** A candidate's worker was killed and the candidate abandoned. A later erasure was complete, while the patient was still in that run's temporary folder.

**Cause.** Only the next worker on the machine, or a restart of the site, removed an abandoned folder.

**Fix.** The supervisor tells the site each run's number, which its folder and its processes carry. When the site drops a worker that has not confirmed, it ends those processes and removes that folder.
If that fails, the worker [is away](frozen_ray_node_keeps_erased.md) and the site keeps trying.

**Test.** `test_a_killed_supervisors_run_is_swept_though_no_worker_follows_it` in `tests/test_custody.py`.

**Cost.** One more message from a worker, so the Python package must be installed again. It is sent by the supervisor, whose code is no part of a learner's fingerprint.
