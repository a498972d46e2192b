# What may a hub assume when it may have been resumed?

Three open bugs came from one gap. A cold start makes a survey, begins an [era](which-times-stand.md), and needs keepers and members alike. A resumption did none of that.

## Times that nobody was told

**The problem.** A request is carried out although no quorum saves it, and the ledger loses it. The client asks again, and is answered. When the first history returns, both have the same era, and its completion outranks the open erasure that the client was shown.

| option | why it was or was not chosen |
|---|---|
| The later request stands. | Wrong. A resumed hub takes a request without the keepers, and the *earlier* one may be the one that was reported. We nearly built this, and a test now has that case. |
| The ledger's own request stands while it is in service. | Wrong for the same reason. |
| Give the asking site a second receipt once it is told. | One more write to its disk on the main path. |
| Begin an era at every change of leader. | Every open erasure goes to the keepers again, in the middle of a storm. |
| **The ledger's own stands if a quorum has saved it.** | Chosen. Two quorums meet, so the other history was never reported. It needs no era and no clock. |
| **Begin an era when only the keepers' word has ended a break.** | Chosen too, for a ledger that is later lost whole. A new leader whose sites hold leases begins none. Nor do two hospitals, each of which is a quorum. |
| **Send no new account until a quorum has saved the start of its era.** | Chosen too. It is the promise of Paxos, and keeps two cold starts that were lost unseen from giving their history the higher era. It costs one round trip after a cold start. |

The leader notes how far the keepers have saved in the entry that halts. A later leader must know it too, so an erasure that stays open for a second gets that note by itself.

Two first tries were wrong. Holding back *every* copy until the era was saved kept an emptied keeper from catching up, which an existing test showed. And a trace of the simulator showed two further eras after each recovery, each of which would have copied every erasure again.

**What is left.** Hubs that are resumed within one lease, and then change their leader before any site connects, begin no era. Their times can give way only if the ledger is then also lost whole, before the hospital with the other history returns.
This has [since been fixed](every-leader-begins-an-era.md).

## Replacing the keepers

**The problem.** Of twelve hospitals, four keepers had saved an erasure. A resumed hub heard the other eight, who are most of the members. They replaced those keepers, and the new ones then spoke for the ledger.

The [earlier argument](a-hub-that-is-resumed.md#what-is-left) was that four keepers which die during an outage leave the same bytes. That is true, and so the choice is between a wait and a wrong answer. We now choose the wait, as a cold start does.
No keeper is replaced until the sessions are cleared: by a lease that still runs, by the keepers, or by `tamsin recover --nothing-restored`.

Looking for the mirror image, we found a second bug by reading. The *lost* history may have replaced four keepers that were cut off, and a resumed hub that hears just those four took their word. So the keepers' word now also needs half of the members.

## A recovery adds no identifier

**The problem.** A recovery worked out each erasure's person again from the links, and guessed from the times of completion which parts an earlier release had completed apart. Two that completed in one entry could not be told apart.

The keepers now save the list itself with each completion: one subject for each identifier, under a mark that the account names. A list of each erasure would have taken 4,096 subjects for a person of 64. An identifier that stands alone, as in most storms, costs nothing.
After an upgrade the keepers get new copies of just those erasures that release d5d8d780 listed apart. The guess stays only for copies that have no list.

We did not go as far as following no link at all. A ledger that has gone on without a hospital may lack a confirmed link, and promise 37 has the erasure take that identifier when the link returns. It gets an addendum, as before.
