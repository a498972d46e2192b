# An error of the records was taken for the machine's

**Who found it.** A test of the fixes to drafts and learners, on c5c58c2f.

**How it showed.** A learner raised on what erasures had left of a shard, and they stayed open. That took a folder with `cuda` in its name, or an error inside `except ImportError`.

**The cause.** Our fix for raising learners looked for such words in whole tracebacks, and counted every error that was being handled.

**The fix.** Paths and lines of source are passed over, and so is an `ImportError` that was only being handled. Any other handled error still counts, since waiting is safer than leaving a member out.

**The test.** `test_neither_a_path_nor_a_handled_import_makes_a_fault_of_the_machine` in `tests/test_raising_learners.py`. It failed before the fix.
