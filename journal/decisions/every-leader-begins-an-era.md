# What must be true before a client is told a time?

Two wrong answers were left in [the order of eras](which-times-stand.md). In each, the account that a client had been shown last had no higher era than its rival.

## Seed 533: a completion changed

**What happened.** A lone hospital erased a patient at 2,589 ms, and admitted a second hospital. The ledger was lost and recovered, so the second hospital kept that completion under an era of epoch 1.
The first hospital then lost its disk, and the ledger went back to before the admission. Nobody whom it knew could show a loss, so it went on in epoch 0. It was asked again, and reported a completion at 24,957 ms.
When the second hospital returned, epoch 1 outranked epoch 0, and the completion went back to 2,589 ms.

**Our wrong guess** was that the oracle asks for the impossible, since clients had been told both times. But the first change came from [losing every copy within reach](../../docs/limits.md#every-copy-is-lost-at-once), which no design can prevent.
The second was the product's own choice. It changed a completion whose entries were all there, and whose certificate was valid. The oracle is unchanged.

| option | why it was or was not chosen |
|---|---|
| Order eras by the clock before the epoch. | It mends this seed, and lets a wrong clock replace reported times everywhere else. |
| A ledger's own completion always stands. | A restored backup may have a completion of which nobody was told. A test has that case. |
| Let [what a quorum has saved](what-a-quorum-has-saved-stands.md) stand against any epoch. | It is one line less, and was our first plan. But that rule asks only whether a quorum has the *head*. Without the copies, a recovery rightly goes on without the request, and reports another. |
| **A completion stands against any account once a quorum has its copies.** | Chosen. That is the very condition for reporting it. If a rival has a later era all the same, both may have been reported, and the ledger keeps what it says now. |

An *open* erasure still gives way to a later epoch, so it gets back its first deadline and any completion.

## A new leader of resumed hubs

**What happened.** Hubs that were resumed within one lease, and changed their leader at once, began no era. The reported request then shared its era with one that only a single keeper had saved. An empty ledger took whichever had come further.

We first looked for a proof that nothing can be done. There is none, since the keepers' disks differ between the two pasts. The gap was an exception that we had made for speed: a new leader whose sites hold leases began no era, so that a storm would not be copied again.

While writing the test we found a second gap. A request can be written, saved and answered a moment *before* the entry that begins the era. Its copies then carry the old era. Removing the exception alone would have left that race.
A third gap was a like exception for the ten seconds after a survey or a recovery.

| option | why it was or was not chosen |
|---|---|
| Count the keepers that have each account. | Three of them may have lost their disks. |
| A second kind of era, which copies no open erasure again. | "Still open" would not overrule an unreported completion, and there would be two rules. |
| Begin the era as soon as any quorum answers. | Emptied keepers, or ones that the lost history had replaced, would give a stale ledger the higher era. |
| Begin it only on the keepers' word, which needs half of the hospitals. | After an ordinary change of leader, hospitals that still hold leases would get 503 while most others are down. |
| **Every leader and every break begins an era, and no new request or step is reported until a quorum has that era's accounts.** | Chosen. The era begins once a quorum is heard and one site may have a lease, which is when the leader would begin to answer lookups. |

These were argued, and only the last was built. It removes both exceptions. A successor also no longer assumes that a quorum has saved the start of the era that it inherits.

**Our first version deadlocked.** It held back every reply until the era had begun. In seed 164 of the test of read errors and backups, two keepers had been restored, and the third was a newcomer that had not heard of its admission.
The era waited for the newcomer, and the news of its admission waited for the era. A head has no era, so only replies that rest on copies wait now.

We also suspected that keepers could save a backup's unreported request during its survey, and so make it count as saved. The test for that passed on the old code, because a survey sends no pages. We removed the guard and the test.

**What it costs.** An ordinary erasure costs what it did. After a change of leader, the first replies wait for one more entry, one more round trip to the keepers, and a new copy of each open erasure. A cold start already paid that. A recovery can now copy the erasures that it took back once more.
While no site may have a lease, requests get 503 and are still carried out. Before, a quorum that could not vouch for its disks was enough to acknowledge them.

**What stays.** With two hospitals each is a quorum, so both histories may have been reported. The same holds after every copy within reach was lost. If such a ledger also restarts before it has noted what was saved, it looks like an old backup, and the later era stands.
