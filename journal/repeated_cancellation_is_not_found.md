# A cancellation that got 503 gets 404 when it is sent again

**This is fixed, unless the site restarts between the two.**

**How it shows.** A link's draft is cancelled while no other hospital's site can save that, and the reply is 503. Sent again, it gets 404, even once the others are back. The link is withdrawn, but no reply ever confirms it.

**Cause.** The ledger has the cancellation before [a second member has its copy](restored_hub_erases_stranger.md), so the draft is gone. A repeat names only the draft, and finds nothing to wait for.

**The fix.** The site remembers the links of each cancellation until the ledger confirms or refuses it, and a repeat sends them again. The leader takes that as it does after a change of leader:
it waits for the second copy, and refuses if the draft was approved first. It costs the memory for the links of at most 1,000 drafts.

**Still open.** They are only in memory, so a repeat gets 404 after a restart, or at another site. The audit trail cannot stand in: it has a cancellation before the ledger does, and so does not show that it took effect.

**Meanwhile.** Take the 404 to mean that the draft is decided, and check with a preview. The copy is made by itself once another site is back.

**Tests.** `drafts::the_cancellation_of_a_links_draft_is_safe_to_send_again` in the federation tests shows the fix. The one whose name adds `_after_a_restart` is expected to fail.
