# Lists, their receipts and the holders' table, under faults

Somebody who wrote none of it tested commit 269d4e12, in a debug build. The runs used real processes on loopback, with three or four hospitals, a lease of 5 s, and four cores of a busy machine.
The scripts knew who held whom, and compared that with each hospital's placements, the outcomes and `records_missing`. Most also verified a sample of certificates.

**No run lost data, erased the wrong person, kept an erased one or gave a wrong answer.**

## What held

| tried | seen |
|---|---|
| Two overlapping lists of 6,341 and 713, with repeats, links and earlier erasures. The ledger and every keeper's copies were then deleted, and later the ledger again. In a second run the other two sites also went back to backups. | Ids, times of acceptance, references and outcomes came back unchanged. |
| A second site sent 23,330, which included another site's complete list. Every node was killed at the 202. The ledger, the copies and the first asker's disk were deleted. | Every request came back from the second asker's log. |
| Three hubs. The leader was killed 0.15, 0.4, 0.8 and 1.5 s into two overlapping lists of 15,300 and 3,100, beside loads. | Outcomes and counts were right, later statuses were the same, and all 43 acknowledged loads were kept. |
| A holder was away, the asker lost its disk just after the 202, and then the ledger was lost. | The list kept its id, reference and reach. Nothing completed without its holder. |
| A backup turned up after a list was complete, and the hub was killed while its addenda were open. | The list counted all 86 addenda, and no completion changed. `--follow` exited with 4 while the site was unsure, and with 3 while addenda were open. |
| Erased stays, suppressed and refused loads, and a holder away, followed by restarts. | There was no false `records_missing`, and no holder was missed. A true loss was reported, and a resend cleared it. |
| Two random walks, with 245 steps in all: loads, stays, lists, kills and nine lost ledgers. | Each hospital had exactly the expected number of records, after a restart too. |
| Folders of 58204880 with complete and open erasures and erased stays, with one hub and with three. | Statuses and certificates' summaries were the same, and certificates verified. With one hub, old and new erasures kept their times through a lost ledger. |
| Folders of 58204880 with 90,000 patients and 15,000 erasures, some open. Then a list of 50,000, with a holder away and restarts of the hub. | Every outcome and placement was right. |
| A holder was removed while away. | Exactly its patients waited for it, and they completed when it ran again. |
| `tamsin erase --summary` and `--follow` with 52,300 ids, in two lists. | Counts and exit codes were right. |
| 58204880 was started on the new folders. | Hub and site both refused them, and the new release then ran as before. |

In the second row, 49 patients whom only the emptied hospital had held ended as `not_found`, after `--write-off-all`. Some had been `erased` before. Every record of that had been deleted, as in [the limits](../../docs/limits.md#every-copy-is-lost-at-once).

## Failed runs

Five runs failed, each through the script's fault. Each script was corrected and then held.

- One expected `not_found` to complete while hospitals that had been restored together with the ledger were still unsure. They must write off first, as the runbook says.
- One took that same documented alarm for a false `records_missing`.
- One waited for a model after erasing every patient.
- Two read `unsure_sites` from statuses that leave it out when it is empty.

## Not tried

Narrow links, damaged receipts, power loss, an asker that is no keeper, lists that become drafts, the console, and releases before 58204880. Erasure was judged by placements and counts, without searching the disks.
