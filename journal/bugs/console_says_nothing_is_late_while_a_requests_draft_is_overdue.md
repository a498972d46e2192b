# The console said that nothing was late while a draft was overdue

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** A link's draft waited for 73 hours. The export counted its request as overdue, and the console said "Overdue 0, nothing is late".

**The cause.** The tile showed only the hub's count of open erasures that are overdue.

**The fix.** The tile adds this hospital's overdue drafts, and the overdue addenda, which it had left out too. It says how many of each it counts. [Another hospital's drafts are still left out](console_does_not_count_another_hospitals_overdue_draft.md).

**The test.** `tests/known_bugs/fixed/console_says_nothing_is_late_while_a_requests_draft_is_overdue.py`.

**The cost.** A late request and its late draft count as two.
