# The addendum of a linked id was never announced

**How it showed.** An independent test of recorded histories under faults found it. An id was erased together with a linked one, and the person gained an addendum. An officer then asked for that id by name. Her receipt showed the open addendum, but `/v1/addenda`, the webhook and the export never had it under her id.

**Cause.** An addendum entered those lists only if its erasure had been asked for when it opened. A later request by name entered the erasure in the list of completions, and left its addenda out.

**Fix.** The first request by name enters the erasure's addenda too, open or complete (`Addenda::list`). Webhooks keep their places in these lists, so hubs of two releases must make the same lists. The rule therefore begins with the second vocabulary, and that event appends whatever was left out before.

**What else was weighed.** Listing the addenda of every linked id would announce ids that nobody has asked for. Applying the rule to old entries would have moved every later place in the lists, and a webhook could then have missed a notice during a rolling upgrade.

**Cost.** After the upgrade, a webhook hears of the omitted addenda once, however old they are.

**Tests.** `test_the_addendum_of_a_linked_id_is_listed_once_that_id_is_asked_for` in `tests/test_addenda.py`, and the unit test in `protocol/src/state/late_holdings.rs`. No test upgrades a ledger that has such an addendum.
