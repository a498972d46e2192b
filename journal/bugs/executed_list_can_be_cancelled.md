# An executed list could be cancelled

**How it showed.** A list was approved and erased, and the site was restored from a backup. It then confirmed the cancellation of that list.

**The cause.** The site went by its audit trail alone, which had lost the approval.

**The fix.** The site asks the ledger before it cancels any list, since an approval can be lost without a gap. If all its patients are erased, the
reply is 409 and the draft is closed. A list of which only some are erased is still cancelled: other requests may have erased those, and a confirmed
approval leaves none.

**The test.** `drafts::an_executed_list_that_a_restored_trail_brings_back_cannot_be_cancelled` in `crates/tamsin`.

**What it cost.** Cancelling a list needs a hub.
