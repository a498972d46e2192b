# How does a site start quickly after a million requests?

**The problem.** A start replays the recovery log and the audit trail into [scratch files](../bugs/sites_memory_grows_with_every_erasure.md), and the site answers nothing meanwhile. After a registry's first million that took 10 s at 58204880. The aim is 2 s.

**Where the time went.** The profile was flat, and nearly all of it was in three tables with a row for each request: the receipts' tags, the first request of each patient, and the patients of each case.
Each row was looked for before it was written, and the one filter of its table let four such searches in ten through. It was then copied at three or four merges, with two allocations each time.

**The limit** is about 0.3 s: one hash for each receipt, and one sort and one write for each of two tables.

| option | verdict |
|---|---|
| Store a snapshot of the tables. | Not built. It would be a second truth, which a backup or a crash could put out of step with the logs. |
| **A filter for each file, and merges that copy no row** (0da090b9). | Chosen. |
| **No table of cases, and one sorted write for each list** (840aea83). | Chosen. [A storm gains by both](the-askers-share-of-a-storm.md) too. |
| Decode the logs on one thread, and fill the tables on another (ab65da98). | Reverted. See below. |

These are seconds of the processor from the start to the first prediction. **The machine was busy,** with a load of 30 to 250 on 32 cores, so they compare only roughly.

| the million came as | dbdcff31 | both changes | and the second thread |
|---|---|---|---|
| twenty lists, each with a reference | 4.2, 4.2 | 2.3, 2.1 | |
| a registry's first list | 4.9 | 2.7 | 2.1, 2.4, 2.4 |

**The second thread** should have hidden a third of the work. On that machine the start still took as long as its processor time, so we could not show the gain.
It also has a heap of its own, which added about 2 MB. The test of a site's memory allows 80 bytes for each erasure, and one of its ten runs with the thread found 91. Without the thread, nine runs found 19 to 60, and at dbdcff31 nine found 30 to 68.

## What is left

- Checking a list's receipt hashes it again for each of its eleven parts, which we reckon at 8% of a start.
- Encoding, merging and writing rows is about a third. A registry's own set of patients is a tenth.
- After a start the site compares its whole trail with the ledger, which takes another 2.6 s of the processor for a million. Predictions and requests do not wait for that.
- A million single requests are a million lines of the trail. We did not measure that start.
