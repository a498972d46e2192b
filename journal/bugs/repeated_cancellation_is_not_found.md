# A cancellation that got 503 got 404 when it was sent again

**How it showed.** A link's draft was cancelled while no other hospital's site could save that, and the reply was 503. Sent again, it got 404, even once the others were back. The link was withdrawn, but no reply ever confirmed it.

**The cause.** The ledger has the cancellation before [other members have their copies](restored_hub_erases_stranger.md), so the draft is gone. A repeat names only the draft, and found nothing to wait for.

**The fix.** The ledger notes which draft each cancellation ended (`Remark::Cancelled`). A repeat finds the links by that, and waits for the copies as the first call did. It works at any site, after a restart, and after a lost ledger.
If the list has been restored since, a repeat gets 404 and changes nothing. Once another part of the list becomes a draft, which has the same name, that name means the new draft.

**What failed.** The first fix kept the links in the site's memory, which a restart lost. It is gone.

**The tests.** `drafts::the_cancellation_of_a_links_draft_is_safe_to_send_again_after_a_restart` in the federation tests, and `copies::a_cancellation_can_be_repeated_after_the_ledger_is_lost` in `crates/protocol`.

**What it cost.** One remark for each cancelled link. Cancelling a link's draft a second time now gets 200, not 404.
