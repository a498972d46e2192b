# When was an erasure complete, if the ledger has lost that?

**The problem.** A recovered request keeps its `accepted_at` and takes its steps again. So `completed_at` became the time of the recovery,
and every erasure older than 72 hours turned late in the export, and overdue until its steps were done.

**The options.**

| | why not |
|---|---|
| each site remembers the status that it last saw | a site's own word could hide a late erasure, and a site sees only what it asks for |
| a receipt completes the erasure | a holder that the lost history never knew would not be waited for, and no certificate could be made |
| one receipt with a digest of identifiers and holders | a holder that lost its disk too changes the digest, and so makes the erasure late |
| **a receipt for each identifier and holder, which supplies only times** | chosen |

The leader sends the receipts with the write that completes an erasure, to the taker and to every holder of the person. (At first a holder got only its own, and lost the times if another had been away.) Nothing waits for
them: they add no write, and sites save them without a sync. After a recovery the earlier times are shown while receipts cover every
holder and identifier that the erasure has now. One that turns up has no receipt, so the erasure then shows when it was really done.

**A wrong guess.** We first meant to compare the number of identifiers. But a recovered person also lists identifiers that later requests
erased, so a late link approved on day ten would have made the request of day one late. Only identifiers erased no later count.

**The cost** is a 112-byte record for each holder, at the taker and at each holder, so the recovery log's reserve has doubled, and 16 bytes for each erasure
in a hub's memory. A certificate still gives the times of the steps that it proves, and says that the erasure may have been complete earlier.
