# A test of Ray failed whenever some process ended at the wrong moment

**Who found it.** CI, which refused the whole of commit 1cc3ada1 for it, after the same commit had passed in a clean clone.

**How it showed.** `test_a_candidate_gives_its_places_to_an_erasure_and_can_write_nothing_on_a_node` raised `ProcessLookupError` for `/proc/15111/stat`.
An independent test met that in 1 of 34 runs beside short-lived processes. It also saw the test time out in 3 of 3 runs beside busy loops. CI's own log shows that it met the first of these.

**Cause.** The tests list Ray's processes with `Path("/proc").glob("[0-9]*/stat")`, and guarded only the reading of each file. But the glob itself asks whether each file exists.
For a process that is just ending, the kernel answers ESRCH, which `pathlib` does not take for absence. Any process of the machine could cause that, so the more tests ran beside this one, the likelier it was.
The timeouts have another cause: Ray runs its workers at niceness 15, so on a shared machine they get almost no time.

**Fix.** `tests/ray_cluster.py` lists only the names in `/proc`, and does all else under its guard. The test cluster also sets `RAY_worker_niceness=0`, since a real node does not share its machine with a test suite. No limit or workload of the test changed.
The second change was not tried beside busy loops.

**The same mistake elsewhere.** `children` in `scripts/promises/nodes.py` caught the error, but then reported no children at all, so a fault could miss a hub's etcd member. It now skips only the thread that has ended.
`confinement.py` globs only the top of `/proc`, which looks into no folder.

**Test.** `tests/test_ray_cluster.py` makes one process's files answer ESRCH. It failed without the fix.
