# A restored link was not followed

**How it showed.** A link that only a left-out site knew preceded an erasure. A feed restored the same row before that site returned, and the erasure
completed without the linked id.

**The cause.** The restoration replaced the earlier link, and with it the earlier position.

**The fix.** [A pair keeps both words](two_cancelled_lists_still_erase_stranger.md), and its withdrawals. The earlier link is followed unless a
withdrawal has felled it.

**The test.** `lists::a_link_that_returns_is_followed_although_it_was_restored_since_unless_it_was_withdrawn` in `crates/protocol`.

**What it cost.** Restoring a list that waits in a draft no longer gives the draft a new id.
