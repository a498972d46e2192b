# A withdrawal that the trail remembered was dropped

**Found by.** An independent test of restores and recoveries.

**How it showed.** Every node was restored to before a withdrawal and a link, both of which the trail still had. Nothing said so. One erasure then took a stranger, and another completed without a linked chart.

**The cause.** Only erasures were compared with the ledger.

**The fix.** The trail now keeps which identifiers of a call were in one list. After a restore, the site shows the hubs the withdrawals, charts and links [that the ledger has lost](../decisions/which-calls-has-the-ledger-lost.md) (`api/src/routes/recalled_links.rs`), and takes no request until it has.
Wherever the ledger disagrees, the pair leads to a draft and never to an erasure (`protocol/src/hub/recalled_links.rs`). A lost withdrawal counts as one whose order is unclear, so a feed that sends the link again is told that it is withdrawn. A lost link counts as a late one. Neither needs a new kind of entry. After a recovery that has heard most hospitals with their disks whole, the ledger lacks nothing, and the trail is not heeded.
The site also notes them as `withdrawals_lost` and `links_lost`, and names that as its `trouble` until they are sent again.

**What else was tried.** Our first fix only named the loss, so an erasure still took the stranger. It also missed a withdrawal whose identifiers a later call had named again.
We did not have the site simply repeat its calls, because the trail says neither whether a call was refused nor what another hospital said afterwards.

**The cost.** An officer must decide drafts that a whole ledger would not have had, and their charts are set aside meanwhile. After a restore, that can also happen to a withdrawal that was refused, or that another hospital has overruled. Restoring the link ends the doubt.
A restored site that has sent links or charts answers requests with 503, and does not act on them, until it has shown the hubs what its trail has of them.

**What is left.** A number that a chart has gained, a link for which the quota has no room and [most calls that an earlier release recorded](earlier_releases_lost_withdrawal_is_not_even_named.md) are only named. So is everything while a hub of the previous release leads. After a recovery, only what the hubs find lacking is named, and lost proposals never are.

**The tests.** Those about links, withdrawals and merges in `tests/test_lost_requests.py`.
