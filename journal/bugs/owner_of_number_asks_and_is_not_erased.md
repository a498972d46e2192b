# The owner of a number asked, and was not erased

**Who found it.** An independent test of the privacy office's work.

**How it showed.** A number was erased at the request of a woman who had it by mistake, and its owner's draft was cancelled. His own request was then `complete`, with no draft.

**The cause.** Cancelled drafts were opened again only by the first request that named the number.

**The fix.** Every request for the number opens them again. An approval, or its repeat, opens none.

**What else was weighed.** The ledger cannot tell a repeated request from another patient's, since one officer may send both and references stay at the site.

**What it costs.** A request that is sent again after a cancellation puts the same question again.

**The test.** `charts::every_request_for_a_number_opens_the_cancelled_drafts_of_its_carriers_again` in `crates/protocol/tests/leader`.
