# An audit's report was never synced

**Found by.** An outside test of power losses, by reading.

**How it showed.** `tamsin audit` named a signed report that a power loss could still empty. An audit can take days to repeat.

**Fix.** The command syncs the report and its name before it prints where that is.

**Test.** `test_an_audits_report_is_on_the_disk_before_it_is_named` in `tests/test_holders.py` reads the command's system calls.
