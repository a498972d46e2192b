# A worker without its site's mark outlived the site's restart

**How it showed.** A site was killed together with a worker's supervisor. After its restart an erasure was complete, while that run's temporary folder and one of its processes were still there.
The worker ran on the site's machine, but had not inherited its `RLIMIT_RSS`, as when sshd or systemd-run starts it. The test changes that limit in a wrapper.

**Cause.** A site wrote no note of a run on its own machine, since a restart ends all that carry its mark. It did not look whether the run carried it.

**Fix.** A run's number has bits of the mark that it inherited. The site notes every run whose number lacks its own.

**Test.** `test_a_killed_supervisors_run_is_swept_though_no_worker_follows_it[True]` in `tests/test_custody.py`.

**Cost.** Such workers cost a synced file at each step, as those on other machines do.
