# What happens to a complete erasure when a holder turns up?

**The problem.** A hospital that had lost its disk together with the ledger could restore a backup, and so bring back a patient whose erasure was complete. The erasure then went back to `fenced`, and ended with later times
([the report](../bugs/found_backup_moves_erasure_times.md)). A member that lied [could do that to any erasure](../bugs/lost_head_reopens_erasures.md). A regulator's file of last month thus disagreed with the same file made today.

Reading the code showed four more ways in which a completion changed: a link that a recovery brought back; a late link whose approval turned `not_found` into `erased`; a returning receipt that moved the times; and
the steps that every erasure takes again after a lost ledger, during which clients saw `accepted`.

| option | what it costs |
|---|---|
| Open the erasure again, as before | Its state and times change, and one hospital can make every erasure overdue. |
| Refuse the holder, which then purges in silence | `not_found` stands for good for a patient who was held, and nothing proves the purge. |
| Wait for a hospital that may have lost anyone | No erasure completes until its operator writes the loss off, and a backup can still turn up afterwards. |
| **Keep the completion, and report the late work beside it** | A client that reads only `state` misses it. So an addendum has its own alert and webhook. |

These were argued, and only the last was built.

**Addenda follow from the ledger.** No event opens one. The holder's own signed roster does, so a liar can name only itself, and the ledgers of earlier releases need no migration.
The holder owes the same purge, fence and attestation as any other. All that the rules had to keep besides was each earlier fence, and the person as it was, for the certificate.

**They outlive the ledger.** Keepers save each addendum, each completion's outcome and time of acceptance (three receipts for an erasure that found nobody, where there were two), and the unsure hospitals. A receipt for each erasure and unsure hospital would be 5 million for a storm of 50,000 and 100 such hospitals.
They are keyed by the exact time of the completion instead, which a whole entry shares. Periods of doubt would be smaller still, but would let a clock decide.

**After a lost ledger the status stays `complete`.** We first meant to let it repeat its steps, as promise 3 allows. An outside check then saw 43 lookups step back in one run. The other way out was 503 for such lookups, but one
hospital that a recovery leaves out would then block every list and export. So only the certificate waits.

**Two wrong guesses.** A holder that a lost completion had covered can lose its disk, vouch for nobody, and then restore a backup. We first overlooked that, and an assertion in the hub failed in about one simulator seed of 2,000.
We then gave such a holder an addendum. But a restored site lists everyone whom it ever enrolled, purged or not: in one run with 2 true late holders, 172 erasures gained addenda.
Now it is treated as after any restore. It purges whatever the backup has and signs again, and the certificate names it as an ordinary holder. Asking the site what its disk still has would need a new message, for a distinction that no other restore makes.

**Most certificates keep their format.** Only one with an addendum or an unsure hospital has format 5. The verifiers of earlier releases thus accept what they understand, and refuse what they would misread.
The hub signs the supplement in the same statement as the completion, so an issuer cannot strip it and pass the rest off as format 4.

## What stays open

`scripts/promises` found both. They have [since been fixed](which-times-stand.md).

- **A returning request backdates an open erasure** (promise 7). The rule that the earliest deadline stands cannot tell a request that was acknowledged from one that never was. One erasure ended up complete 26 s before it was reported open.
- **An open erasure loses its `purged_at` when a holder turns up** (promise 7), until that holder has purged too. Only complete erasures get addenda.

## Whose request was it?

A site showed the first request in its own trail as an erasure's, though another hospital might have asked long before. The status from the hub now says which site took the causing request, with a mark for its sender.
The mark is hashed with the erasure's id, so other sites cannot group requests by officer. Every other request is a line of its own in the export of the site that took it, in the period of its own time.
We did not write repeats to the ledger: every retry would cost an entry, and the asker and the case stay at their own hospital in any case.

## A damaged deposit

[An earlier attempt](../bugs/rotten_deposit_refuses_erasures.md) stopped at the damaged deposit. That hid all the older ones, let a person pass their limit, and never read the deposit again. Each fault has its own remedy now.

- The hub keeps the log index of every deposit, so the chain goes on past the damage.
- A deposit says in the clear whether it has any request. If a damaged one does, and is younger than the limit's window, every new request needs a second person. Writing each deposit twice would avoid even that, but doubles the ledger's largest item.
- While any is unread, the site's deposits name a prefix that no trail has. So each start asks again, with no file to remember that.
