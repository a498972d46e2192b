# One fast start of a hub kept later drafts from falling due

This is fixed: [the keepers save the date of a draft](../decisions/no-clock-undoes-a-withdrawal.md#a-drafts-deadline).

**Who found it.** An independent test of the core under faults.

**How it showed.** A hub ran once with its clock a year ahead. Every later draft was due a year late.

**The cause.** A draft was dated by its position, which never goes back.

**The first fix** let such a draft count from its erasure. A late link to an old erasure was then overdue at once.

**The fix.** While positions are ahead of the time, each hub notes the time of the entry that gave them out (`protocol/src/state/position_times.rs`), and dates drafts by that. The export has only the drafts' ids, so it asks the hub about those whose ids leave the matter open.

**What it costs.** A row in each hub's database for each entry with a link or a request, until the time has caught up. An export asks one more question for each recent draft of an erasure that is over 72 hours old. A draft that is made while the leader's clock is slow falls due that much earlier, but never before its erasure.

**That fix postponed drafts at a recovery,** even those from before the fast run, since it dated them by the entry that brought them back. An entry that was written after a position's epoch had ended now dates nothing.

**What is left.** The keepers' copies have only the position, so after a recovery such a draft counts from its erasure, and falls due early. Keeping its time needs a new kind of copy. A script showed that. A draft from the fast run itself has no true time anywhere.
It counts from the first entry after the correction, and from its position once the time has caught up.

**The test.** `tests/test_draft_deadlines.py`, whose tests were seen to fail without the second fix and the third.
