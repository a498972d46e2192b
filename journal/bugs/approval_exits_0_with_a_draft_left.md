# `tamsin drafts approve` exited with 0 while part of the person was left

**How it showed.** A review of the commands' exit codes found it. A person had two drafts. Approving one printed `accepted` and exited with 0, where `tamsin erase` gives 4 for the same receipt.

**Cause.** The command printed only the id and the state of each receipt.

**Fix.** After all its approvals, the command looks up each erasure whose receipt named a draft or an addendum. It exits with 4 if a draft still waits, or an addendum is open.

**What else was weighed.** Judging the receipts themselves would fail a command that approves both drafts, since the first receipt names the second draft.

**Cost.** A script that approves a person's drafts one by one gets 4 until the last.

**Tests.** `test_an_approval_exits_with_4_while_another_draft_of_the_person_waits` in `tests/test_command_guards.py`.
