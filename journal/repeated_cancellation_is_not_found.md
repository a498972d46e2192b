# A cancellation that got 503 gets 404 when it is sent again

**This is open.**

**How it shows.** A link's draft is cancelled while no other hospital's site can save that, and the reply is 503. Sent again, it gets 404, even once the others are back. The link is withdrawn, but no reply ever confirms it.

**Cause.** The ledger has the cancellation before [a second member has its copy](restored_hub_erases_stranger.md), so the draft is gone. A repeat names only the draft, and finds nothing to wait for.

**Why it is open.** The site would have to remember which links each cancelled draft had. That was not tried.

**Meanwhile.** Take the 404 to mean that the draft is decided, and check with a preview. The copy is made by itself once another site is back.

**Test.** `drafts::the_cancellation_of_a_links_draft_is_safe_to_send_again` in the federation tests is expected to fail.
