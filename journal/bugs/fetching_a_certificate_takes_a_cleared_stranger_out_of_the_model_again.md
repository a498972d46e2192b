# Fetching a certificate took a cleared stranger out of the model again

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** An officer cancelled a stranger's draft, and ran the same `tamsin erase` again to save the certificate. That opened the draft again, every time.

**The cause.** Every request for an erased number reopened its carriers' drafts, so that the number's true owner would not be overlooked. The hubs could not tell a repeat from a new request.

**The fix.** The site marks a request as a repeat if its trail has the same reference for that id, or the same sender where there is no reference. The ledger notes a keyed hash of the case on a number that leaves a chart, so a repeat at another hospital is known too.

**The test.** `test_only_a_new_case_opens_a_cancelled_draft_again` in `tests/test_strangers.py`, and `small_histories` in `crates/hub-rules`.

**What it costs.** A number's true owner must be asked for under a new reference, if the same officer has asked for that number before.
