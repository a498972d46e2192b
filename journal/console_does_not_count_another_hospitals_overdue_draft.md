# The console does not count another hospital's overdue draft

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** This is what is left of [a wider bug](console_says_nothing_is_late_while_a_requests_draft_is_overdue.md). A hospital's export counts a request as overdue for a draft that waits elsewhere, while its console says that nothing is late.

**The cause.** A site's status counts only its own drafts, and the hub's backlog counts none.

**What was weighed.** Counting drafts in the backlog changes a message between the hub and the sites, which nodes of d5d8d780 must still read. Asking for the export at each refresh would read every request once a second. Neither was built. The console of the hospital that must decide the draft does count it.

**The test.** `tests/known_bugs/reports/console_does_not_count_another_hospitals_overdue_draft.py`, an expected failure.
