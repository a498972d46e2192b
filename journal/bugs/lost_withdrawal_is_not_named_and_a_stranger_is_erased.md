# A lost withdrawal was not named, and a stranger was erased

**Found by.** An independent test of the fixes to restores.

**How it showed.** After every node was restored, no site named a lost withdrawal if a later link had named its identifiers, or if its link was lost too. A resend that got 503 also ended the trouble.

**The cause.** The site judged only the last call of each identifier, by a preview.

**The fix.** The hubs now judge each withdrawal by itself, as part of [the fix of lost withdrawals](withdrawal_that_the_trail_remembers_is_dropped.md). A resend that gets 503 still ends the trouble, but the link then leads to a draft.

**The test.** `test_a_link_whose_withdrawal_only_the_trail_remembers_leads_to_a_draft`.
