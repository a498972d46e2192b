# A date of birth in another form passed for a stranger's

**Who found it.** An independent test of the second fixes for charts and drafts left it as a lead.

**How it showed.** One hospital wrote `1950-03-04`, and another `19500304` or `1950-3-4`. The second chart waited in a draft, and the erasure completed beside it.

**The cause.** A text that is not in the form of ISO 8601 is hashed whole, in the place of the year. It contradicts every other text, and a contradiction ended the wait.

**The fix.** Two dates end the wait only if both were read, and have at least a month. A hub cannot tell a bare year from an unread text. A different sex or order of birth still ends it.

Reading more forms would not help with `04/03/1950`, which may be either of two days. It would also make a chart contradict the hashes that d5d8d780 stored of the same text.

**What it costs.** A stranger of the same sex keeps the erasure open until an officer cancels the draft, if either chart has only a year or an unread date.

**The test.** `last_steps::a_date_that_may_only_be_written_differently_shows_no_stranger` in `crates/protocol/tests/leader`.
