# An older withdrawal undoes a restoration

**This is open.** No fix has been tried.

**How it shows.** A link is withdrawn, and the hubs lose that entry. While a hospital is unheard, somebody restores the link, which is confirmed. The withdrawal then comes back.

- If its clock was ahead of the restoration's, the link is withdrawn again without a word. A later erasure leaves the other id alone, and no draft names it.
- If it was made while a hospital was unheard, the link is only a draft, even with every clock right.

**Cause.** The ledger orders the two by position, or asks whether the restoration had seen the withdrawal. But it knows more: whatever returns is older than its last cold start.
`state/retractions.rs` uses that when the later word is a withdrawal, and nothing does when it is a restoration. The first case is as old as links. The simulator excuses both.

**What a fix needs.** The ledger must note the restorations since its last cold start, and say one again past a withdrawal that returns.
If the hubs have restarted between the restoration and that return, [no order is known](limits-without-a-fix.md#only-a-clock-could-order-a-link). Even then the link could be a draft, rather than vanish.

**Tests.** `lost_links::a_restoration_outlasts_an_older_withdrawal_*` and `lost_links::a_restoration_since_the_hubs_started_*`, in `crates/protocol`, are expected to fail.
