# Which line of the trail is the ledger's request?

## The problem

A site goes back to a backup, so the line of an officer's request is gone. Before the site has compared its trail with the ledger, the same officer asks for the same patient under another case.
The comparison then took that line for the ledger's request, because the patient and the asker matched. The lost request never returned as `request_recovered`, and the export dated the second case before it was made.

## Options

| option | why not, or why |
|---|---|
| Put the line's id in the request | It is the exact answer. But the id must survive the loss of the ledger, so it would have to go into receipts, sealed copies and accounts, all of which are stored, and no earlier request would have one. |
| Mix the id into the asker's tag | Hubs and drafts compare that tag to tell a second person from the first. |
| Refuse requests until the comparison is over | After a reboot that reads every erasure of the hospital, and a request must be carried out even while the keepers are down. |
| Compare the line's time with the acceptance | They are milliseconds apart, so a site whose clock is slightly ahead would disown its own requests. |
| **Compare the start of the line's run with the acceptance** | Chosen. |

## The rule

A running site loses no line. So a repeat can stand in for a lost request only if a later run of the site wrote it, and **no run has caused an erasure that was accepted before that run began.**
We first applied the rule only to the runs that had not yet been compared with the ledger, thinking that earlier ones had been judged already. That was wrong in two cases.
A site can stop after it has marked its gap, and before it has read the lost request from the ledger. And a hospital that was left out of a recovery can bring that request back after the site's next restart.
A test of the trail alone showed that the repeat then stood in for good. The rule now also holds for every erasure that was accepted within a marked gap, or a time for which the ledger cannot vouch.
Then the script for this bug failed once on a busy machine. We had kept only the start of the *first* unchecked run, and a backup that ended with a start put that before the lost request. Each run now counts by itself, and the script forces that order.
Applying it to all runs would be simpler. But the site knows only today's difference between the clocks, so it would disown old requests after any step of its own.

It still sets the site's clock against the hub's. Each page of the comparison therefore has the hub's time, and the site corrects for the least difference that explains it.
That leaves one case: a hub whose clock is stepped, between the request and the comparison, by more than the time between the request and the start of a run.
