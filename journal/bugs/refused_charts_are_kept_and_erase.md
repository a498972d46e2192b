# Refused charts had erased a patient

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. The Python client sent 25,011 charts in two requests. The second was refused for a malformed number, but a chart in the first had opened an erasure, and the error did not say so.

**Cause.** Each part was applied before the next was looked at.

**Fix.** If a call needs several requests, the client first sends each with `?check_only=true`, on which the site checks the body and stops. That holds for charts, links, withdrawals, erasures and frames. If a part fails later all the same, the error's `applied` has what came of the earlier ones.

**What else was weighed.** Checking in Python would need a second copy of the rules for ids, in another dialect of regular expressions.

**Cost.** A long call is sent twice, and needs a site of this release.

**Tests.** `test_every_part_of_a_long_list_is_checked_before_the_first_is_applied` in `tests/test_whole_calls.py`. It fails on the last release.
