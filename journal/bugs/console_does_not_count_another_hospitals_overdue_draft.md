# The console does not count another hospital's overdue draft

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** This is what is left of [a wider bug](console_says_nothing_is_late_while_a_requests_draft_is_overdue.md). A hospital's export counts a request as overdue for a draft that waits elsewhere, while its console says that nothing is late.

**The cause.** A site's status counts only its own drafts, and the hub's backlog counts none.

**What was weighed.** Counting drafts in the backlog changes a message between the hub and the sites, which nodes of d5d8d780 must still read. Asking for the export at each refresh would read every request once a second. Neither was built. The console of the hospital that must decide the draft does count it.

**The fix,** once a release spoke only one wire format. The hub counts the overdue drafts of all hospitals with its other figures of the network, and the console and `tamsin status` show that count.
Every open console asks once a second on the leader's thread, so the hub dates only the oldest 2,000 links. The console shows the larger of that count and its own site's, which has no such bound.

**The test.** `tests/known_bugs/fixed/console_does_not_count_another_hospitals_overdue_draft.py`.
