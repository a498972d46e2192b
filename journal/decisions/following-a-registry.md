# How can a weekly list of millions cost only its difference?

## The problem

A national opt-out registry sends its whole list each week. `tamsin erase --file` refused a list of over a million lines. Sent in parts, every id went to the leader, into the audit trail and back as a receipt,
each week again. Nobody learned who had left the list.

## Who remembers the last list

| option | a week's cost for 4M ids | why not, or why |
|---|---|---|
| The client keeps last week's file. | Nothing at the site. | Ids lie on a disk for good, each of three clients needs its own comparison, and a failed run leaves a file that claims too much. |
| The site asks the leader which ids are erased. | 64 MB to the leader, and 4M lookups. | It finds the new ids, but not those that have left. |
| The site keeps a file of pseudonyms. | One pass over the list. | That file would need its own checksums, mirror and defence against old backups. |
| **The audit trail notes who joins and who leaves.** | One pass over the list. | Chosen. The trail has all of those already, and the privacy office wanted these events in it anyway. |

A patient is noted as having joined only after the ledger has accepted the request. So a crash or a gap in the trail can only make the site request somebody twice.
We first meant to save that second event, which doubles a first list's 64 MB in the trail, by tagging the request and confirming it with a short event. But after a gap, a confirmation could then be taken
for that of an earlier request which had failed, and those patients would never have been erased.

## One request, or parts

A body may have 64 MiB, and 4M ids with their system have more. Parts would need an upload that is open at the site, and each client would have to cut a CSV file between rows, in any encoding.
So this one route takes 256 MiB. The site reads the whole list before it erases anybody, and keeps only the new ids while it reads. The reply waits until all are accepted, since a 202 for work that lives only
in memory would read as "durable". The trail shows a list that was begun and not ended, and the status reports that as trouble.

## A wrong file

A wrong file erases strangers for good, and a weekly job has nobody watching. Two mistakes can be recognized. A mistyped name would make every id new, so a first list must say that it is one.
Another file, or another column, lacks most of the last list, so such a list is refused without `replace`.

## Those who have left

No id is kept, so a departure is known only by its erasure's id, which means nothing to the person who must decide. Keeping ids encrypted was ruled out by the promise that none is ever written.
The site therefore names departures from an earlier list that the officer sends along.
