# An unsaved erasure was shown in the drafts

**Found by.** An independent test that followed the leads of a review of the design.

**How it showed.** With two of three hospitals down, a request and its lookup got 503, but the list of drafts showed a draft that this erasure had made.

**The cause.** The same as for [the counts and the trail](unsaved_erasure_is_counted_and_logged.md).

**The fix.** The ledger's drafts wait for the keepers, as lookups do.

**What else was weighed.** An empty list could have gone out at once, but it may be empty through a cancellation that nobody has saved.

**The cost.** While the keepers lack a step, `GET /v1/drafts` gets 503.

**The test.** `no_count_trail_or_list_of_drafts_shows_an_erasure_that_no_quorum_has_saved`.
