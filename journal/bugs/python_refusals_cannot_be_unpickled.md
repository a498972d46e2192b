# Two of the Python client's refusals could not be unpickled

**Who found it.** An independent test of the clients at 06b20d1d suspected it.

**How it showed.** Unpickling `ApprovalRequired` or `DraftsRefused`, as a pool of processes does, raised `TypeError`.

**The cause.** Python rebuilds an exception from its message alone, and these two need more arguments.

**The fix.** Each says how it is rebuilt.

**The test.** `test_a_refusal_survives_pickling` in `tests/test_python_refusals.py`.

**The cost.** None.
