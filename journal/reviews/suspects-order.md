# Suspects about order and cause

| suspect | verdict |
|---|---|
| Two histories of one epoch are ordered by the wall clock. | Real, and [fixed](../bugs/clock_orders_two_histories.md). |
| `fenced_at` moves when a left-out site returns. | Real, and fixed. A holder that turns up has the fence written again for its certificate, and the status showed that one. It now shows the first. The test is `causes::the_time_of_the_fence_stays_when_a_holder_turns_up`. An erasure that gains an identifier still shows when the last of them was fenced. |
| A sender is not told that its link became a draft while the request was left out. | It happens, and breaks no promise. The reply was true of the ledger. When the request returns, the draft is listed at the sender's site, and so goes to its webhook, and the status names it. `drafts::a_request_that_returns_follows_no_link_that_was_made_after_it` shows the listing. |
| `tamsin trail` omits events that were stamped while the clock was ahead. | Real, and fixed. An export with no end stopped at the present, and now has no end. The test is `office::an_export_has_the_events_that_were_stamped_while_the_clock_was_ahead`. A period that is given still goes by the stamps. |
