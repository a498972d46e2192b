# A repeated request confirmed a draft that was then lost

**How it showed.** An independent test of the fixes for the privacy office found it. While no hub answered, a request that became a draft got 503. Its repeat got 409 with the draft's id. The disk was then lost, and the draft with it, without a gap.

**Cause.** [The gate](../decisions/an-answer-waits-for-its-events.md) waited only for the events that the call itself had added, and a repeat adds none.

**Fix.** An answer that confirms an earlier call's draft, approval or cancellation waits for the whole trail so far (`Office::confirm_again`).

**Cost.** Such a repeat gets 503 while no hub answers, as the first try does.

**Tests.** `test_a_repeated_request_confirms_no_draft_that_the_ledger_has_not_heard_of` in `tests/test_trail.py`.
