# Which times stand when two histories of the ledger both have some?

**The problem.** A request that gets no 202 is still carried out, and one site may keep its receipt. If the ledger then loses it and the client asks again, two histories have times for one erasure.
The rule was that the earliest stand, with exceptions for an erasure that was complete. [The check of the promises](../reviews/checking-the-promises.md#what-it-found-in-the-product) saw open erasures backdated by up to 26 s, and in seed 70015 a complete one.
The exceptions protected only the ledger's own completion. Once that ledger was lost too, both completions were receipts, and the earlier one won.

| option | what it costs |
|---|---|
| The earliest time stands | It is nearly always the one that nobody was told of. |
| Whatever the ledger has first stands | An empty ledger takes the times of whichever site returns first, and a backup of the abandoned history keeps its own. |
| The latest time stands | A clock decides. It also cannot say that an erasure was still open. |
| Keepers are told what was reported | That must be saved before the client hears, so every erasure gains a round trip. |
| Count the keepers that have each copy | Three of them may have lost their disks. |
| **The latest era stands** | Each copy carries its era. The ledger writes one more item for each erasure that it takes back. |

These were argued, and only the last was built.

**The rule.** Nothing is reported until a quorum of keepers has saved it. An *era* begins when a survey or a recovery has shown that the ledger has all that any quorum saved. So whatever an era lacks of an earlier one was never reported.
Each copy is now an *account*: the request, its ending if it has one, and the era. The account of the later era stands, and within one era a completion beats none. The ledger's own entries count as an account of its last era.
That is a maximum, so the order in which sites return does not matter. It is how a proposer in Paxos chooses among accepted values, with the survey as the first phase.

An ordinary erasure has as many copies, pages and round trips as before. A new era sends the keepers each open erasure again, because "still open" must overrule a completion that one keeper saved just before the loss.

Eras are ordered by epoch, then by their count within the history, and only then by the clock. The clock decides only if the ledger lost the very entry that began an era, and no keeper that was heard had seen it. Losing two such entries in a row would misorder them whatever the clock says.

**A wrong guess.** At first every recovery began an era. Simulator seed 100000000 then dropped a reported completion, because the operator had left out the very keepers that had it. Now no era begins while a quorum may be missing.
Three more seeds of 1,500 had a client ask again during such a gap. Both requests may then have been reported, so no design can keep both times. The one that an era stood by wins, which keeps the first deadline and any completion.
Seeds 18070 and 100010859 then completed an addendum a second time during the gap, and the first times came back over those. So only a halted ledger replaces anything that is complete.

## A purge is final too

`purged_at` was worked out anew for each status, so it vanished whenever a roster was in doubt. It is now fixed in the entry that finishes the purge. Keeping the time alone would have hidden that a further hospital had records,
so that holder gets an addendum, as it would a moment later. The completion still waits for it.

The simulator and the judge of promise 8 both had the old behaviour as a rule. The simulator now forbids a purge to *appear* while a roster is unknown, and also to change. The judge allows an addendum once the erasure is purged, under the same conditions as for a complete one.

## The smaller faults

- **A refused load gave an addendum.** The product was wrong, since promise 8 says that an addendum means that somebody held the patient. A site saved its enrolment before the keepers had confirmed it, and later gave that back.
  It now saves it when the records may be written, and takes from a welcome only the patients of whom something is confirmed or stored. If the ledger is not lost, it keeps the enrolment, so that erasure still says `erased`.
- **Release 9c4fe45 left no trace of a lost disk.** An emptied site and an intact one with nothing new wrote the same entries, so nothing can tell them apart afterwards. Naming only sites with empty rosters would miss every one that was restored from a backup.
  Every hospital of such a recovery is therefore unsure until its operator writes that off. Those recoveries are known by the lack of any earlier survey.
- **The export that changed after an upgrade and a lost ledger was right.** A backup from under 9c4fe45 has no endorsement, so its site waited for `tamsin recover`. The script first ran that after the second loss, and two true addenda appeared. No line changed, and running it before the loss gives the same two.
- **Addenda were told apart by their times.** Spreading those by epoch only made collisions rarer. Each now carries the start of the ledger's root at which it was opened.
- **A crashed site's request took the credit.** Putting a mark for each request in the ledger would change a stored type, and comparing times would let a clock decide. But a site saves the ledger's head before each 202.
  So if an erasure was accepted beyond the head that the site had, it has answered no earlier request for it, and it notes those as unconfirmed.

## What stays

Both of these have [since been fixed](what-a-recovery-may-assume.md#the-steps-of-an-open-erasure).

- **An open erasure takes its lost steps again,** as promise 3 allows, and is `accepted` again if a returning link brings in an identifier that still serves. Keeping those times would need a copy at the fence, and one for each holder at the purge: twice the copies of an ordinary erasure. That was not built.
- If a ledger's own erasure gives way to another request after it was assigned, its certificate proves the ledger's entries, with their own time of acceptance.
