# An interrupted list was said to have erased nobody

**How it showed.** An independent test of clients and connectors found it. An officer confirmed a list of 300,000 at a terminal, and the site restarted once a part was erased.
The command tried again, and ended with "this call erased nobody".

**Cause.** The review stood for all the new patients, and the rest of the list no longer fitted it. The command then passed on the second try's refusal as if there had been no first.

**Fix.** The site takes the rest of an interrupted list if that fits the review together with what the same sender has requested or drafted since. The rest then has nobody who was not shown.
Any other list is refused with the words that an earlier one may have erased some patients.

Commands that change something call `retry_change`, which says of a refusal after an unconfirmed try that the earlier one may have been carried out.
`tamsin erase` and the Python client said so already, but not after a 422, which they took to hold at every try. The console's buttons now say so too.

**What else was weighed.** Dropping the review from a retry would erase identifiers that were linked meanwhile.

**Cost.** The rest of a list is previewed twice. If its links have changed, or the sender has made another dry run meanwhile, it needs a new review. The warning also follows a try that never reached the site.

**Tests.** `test_a_review_holds_for_the_rest_of_its_interrupted_list_and_for_nobody_else` in `tests/test_registries.py`, `test_a_refusal_of_a_retry_does_not_speak_for_the_first_try` in `tests/test_gateway.py`,
and `test_a_refusal_after_a_lost_reply_does_not_say_that_nothing_was_done` in `tests/test_console_truth.py`.
