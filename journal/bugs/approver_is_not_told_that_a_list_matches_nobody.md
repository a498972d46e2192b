# The approver was not told that a list matches nobody

**Found by.** An outside test of the console. An earlier one had found that `tamsin drafts approve` exits with 0 for such a list.

**How it showed.** The sender of a registry's 300 misspelt ids saw a red warning, and the second person saw none. Approving blocked 300 wrong ids for good.

**Cause.** A registry's draft has only the new part of its list, so the warning was dropped for all such drafts. The command only counted the erasures that happened to be complete when it looked.

**Fix.** The trail keeps the list's trouble with its draft, even if the sender has allowed it, and the draft shows that with its cause. It goes if the patients have been loaded since. The command reads the draft first, and exits with 4 unless it is given `--allow-unmatched`.

**Cost.** A script that approves lists of unknown ids must pass that flag.

**Tests.** `test_the_approver_sees_the_warning_that_the_sender_passed_over` in `tests/test_console_accounts.py`, and `test_approving_a_list_that_matches_nobody_says_so` in `tests/test_misleading_lists.py`.
