# An older withdrawal undid a restoration

**How it showed.** A link was withdrawn, and the hubs lost that entry. While a hospital was unheard, somebody restored the link, which was confirmed. The withdrawal then came back.

- If its clock had been ahead of the restoration's, the link was withdrawn again without a word. A later erasure left the other id alone, and no draft named it.
- If it had been made while a hospital was unheard, the link was only a draft, even with every clock right.

**Cause.** The ledger ordered the two by position, or asked whether the restoration had seen the withdrawal. But it knows more: whatever returns is older than its last cold start. Nothing used that when the later word was a restoration.

**Fix.** The order is now written down, in remarks on the pair (`remark.rs`, `state/pair.rs`). Cancellations are treated as withdrawals are, and a plain list that follows a restoration as that restoration is.

- A restoration in doubt is noted as `Unopposed`. A withdrawal whose ledger has that note replaces it with `TakenBack`, and only then does the restoration fall for good. Until then a withdrawal can at most make it a draft, whatever the clocks say.
- It is also noted as `Fresh`, which no receipt or copy carries, and which means nothing after a cold start. When a withdrawal returns, the ledger notes that each fresh word `Outlasts` it. That note travels, so later recoveries keep the order.
- In the same way, an unopposed word that returns is `TakenBack` by a withdrawal that is fresh.
- A fresh plain list is as sure as an older restoration that returns. Seed 10192 of the simulator found it a draft.

So the link holds if the hubs have not restarted between the restoration and the withdrawal's return. If they have, [no order is known](../reviews/limits-without-a-fix.md#only-a-clock-could-order-a-link), and it is a draft.

Such a draft led to a second fault, which drafts of this kind had had before. A feed that sent the link again had it approved as a late link, across a withdrawal that may have been the last word. That row is now skipped as withdrawn.

**Tests.** `lost_links::a_restoration_since_the_hubs_started_outlasts_*` and the tests after it, in `crates/protocol`. The simulator's model [no longer excuses either case](../reviews/the-link-models-allowances.md).

**Cost.** A withdrawal that truly came after a restoration in doubt, and had not seen it, now leaves a draft where a right clock used to settle it, unless the restoration returns before the next cold start.
A list's first restoration in doubt after each cold start takes two more remarks, and a plain link or a withdrawal in doubt one, which only hubs keep. Ledgers and copies have new kinds of remark, which earlier releases cannot read. Words that earlier releases wrote are ordered as they were.

**What it assumes.** A restoration that is made with every hospital heard is not noted as unopposed. It relies, [as all words do](clock_orders_two_histories.md), on those hospitals having shown what was lost.
A plain list is not unopposed if its ledger knew of no restoration. A wrong clock can put it before a withdrawal that returns together with its restoration, and the pair is then joined by the restored list alone.

**What was weighed.** Saying the restoration again past the withdrawal, as is done the other way round, would put it after the requests that came in between, and these would no longer follow it.
