# A cancelled list came back

**How it showed.** A list was cancelled with 200 while no hub answered, and the site was restored from a backup. No gap was marked, and the list could
be approved.

**The cause.** The cancellation was only in the site's audit trail. The ledger shows a loss only of the events that it has been told of.

**The fix.** A cancellation is confirmed once the ledger has the mark of a trail that includes it. Marks are sent under one lock, so that an older one
cannot overtake it.

**The test.** `drafts::a_cancellation_is_confirmed_only_once_the_ledger_would_show_its_loss` in `crates/tamsin`.

**What it cost.** Cancelling a list takes up to three ledger writes. It gets 503 while no hub answers, or while the site's quota for loads is used up.
