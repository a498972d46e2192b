# After a recovery, a chart waited under another draft's id

**Who found it.** The simulator, once [a third reader](../reviews/third-reading-of-the-fault-tests.md) had it judge the ids of charts' drafts after a recovery.

**How it showed.** A draft came back under the id of one that had been approved or cancelled, or two persons' drafts came back under one id. A decision that was sent again could then have erased or dropped somebody else. We showed it with the protocol's rules and in the simulator, but not on real processes.

**The cause.** Only sealed copies have [a draft's own id](../decisions/a-draft-keeps-its-id.md), while its request and its words also return in receipts. A chart that came while the request was lost never had one. Nothing named such drafts, so they waited under the position of their words.

**The fix.** When requests or words return, the ledger looks for signs that an id has two meanings: two erased persons, a cancellation, or an erased end that may itself have waited under it (`state/returned_drafts.rs`). Hubs then open no draft by that id, and the next entry gives new ones. We did not rename every draft that returns, since each recovery would then break all the ids that offices hold.

**What it costs.** Such a draft changes its id in a recovery, even if it was the first to have it, and so may one that was partly decided. If the earlier draft's own request or cancellation is lost for good, nothing shows that the id was used. Only `review` protects a decision that is sent again then.

**The test.** The last two tests of `draft_ids` in `crates/protocol/tests/leader`, and the simulator's `ReusedDraftId`.
