# A recovery hid the oldest request

**How it showed.** After a recovery the backlog named a young request as its oldest, and an older one got no `erasure.at_risk` notice. The count of
overdue requests had the same fault.

**The cause.** Open requests were walked in the order of the ledger until one was young enough, and a recovery writes them in another order.

**The fix.** The state keeps the open requests by their time of acceptance, and where each was last opened. The backlog, the list and the feed use
that order. A feed goes back for any request that was opened behind its bookmark.

**The test.** `causes::a_young_request_does_not_hide_an_older_one_that_returns_after_it` in `crates/protocol`.

**What it cost.** A hub keeps one more index of the open requests. A notice may be repeated when an old request returns.
