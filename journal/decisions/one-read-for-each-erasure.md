# How many rows must a hub read for one erasure?

**The problem.** On a hub with 60M identifiers, a storm of 50,000 cost the leader's thread 2.8 s, and up to 6.7 s with a cold cache. One read for each erasure would take 0.12 s on eight threads.
A profile found the same rows being read four times. The table of holders had a row for each patient and hospital, so finding a patient's holders was a scan, which no filter helps, of every level of the database: 49 µs against 19 for a point read.
Each attestation then read its row again, singly (1.8 s). A sweep that freed those rows scanned for them a third time. And until it had come by, each welcome read them once more to correct its roster's digests, so that a new leader needed 1.9 s for each pass over 400 hospitals.

## Options

| | for | against |
|---|---|---|
| Read the attestations' rows ahead | Twenty lines. An experiment went from 2.8 to 1.9 s. | Every read remains, and so do the sweep and the slow welcomes. |
| Store each row's change of digest, and keep the sweep | A storm hashes nothing. | The sweep still reads the large table, and a confirmation after the erasure must change two places. Not built. |
| **One row for each patient, which the assignment moves to the debts** | One read for each erasure. The sweep and the welcome's corrections are deleted. | An attestation hashes twice for each patient. An enrolment rewrites the patient's row, with 55 bytes for each holder. |

The debts are ordered by the erasure's index, so a storm's rows lie together and in memory. [We once chose the sweep](welcoming-with-digests.md) to spare a storm an estimated 45 ms.
That was a wrong guess at size: the sweep took 64 erasures an entry, so a hub with many storms behind it was always past the limit at which attestations freed their own rows.

**Reading while the entry is written.** The one read that remains need not hold up the leader, whose thread is free while the entry commits (0.19 s for this storm).
A clone of the state would have served another thread, but the next change would then copy every unsaved row. So the thread gets only the table's saved snapshot, and its answers stay with that snapshot.
Later changes overrule them and the next save drops them, so nothing has to be invalidated. A read that fails stops the hub, and leaves no answer. A follower gets an entry only once it is committed, so it reads the same batch as it applies it.

Reading the code showed three more places that read singly: the holders who get a reprieve were looked up before the batch was read, a recovery's assignments had no batch, and making room for a batch dropped the answers that it needed itself.

## What each change gains

`tamsin-lab history --identifiers 6M --requests 600k --batch 1000 --keep DIR`, and then `--again DIR` three times, on an idle 32-core EPYC with the files in the system's cache. Times are medians in ms.
The changes were measured together, but they act on different steps. Nothing was measured at 60M or with a cold cache.

| step of a storm of 50,000 | before | after | cause |
|---|---|---|---|
| the requests' entry, with its reads | 581 | 464 | a point read in place of a scan, less the moving of rows |
| of which the leader's thread waits for | 581 | 313 | reading while the entry is written |
| the fence and the attestations | 1,146 | 331 | they read no holder |
| the version, and all statuses three times | 340 | 345 | unchanged |
| **all of it** | **2,095** (2,026 to 2,206) | **1,130** (1,114 to 1,228), or 980 without the reading | |
| a new leader's 400 digests | 1,320 | 5 | they are current |
| the rebuild, one run | 96 s | 83 s | no sweep, we suppose |

The database grew from 862 to 919 MB, and the peak memory of a restart from 629 to 810 MB, in one run. We guessed that 16 reading threads would beat 8. They took 151 ms against 155, so 8 stay.

## What is left

- The target of 0.4 s is missed. Nearly all of the remaining 980 ms is processor time on the leader's thread, at 6 µs an erasure to accept it and as much to complete it. That has not been profiled since these changes.
- The table of a chart's numbers is still scanned for each identifier of a request (`Links::read_identifiers_ahead`). The written history has no charts, so this was not measured. The cure is the same: one row for each chart.
- The leader checks each attestation against the index of erasures when it arrives. After a save in the middle of a storm, those reads are single.
- A rebuild still spends most of its time in `Roster::grow`, on one thread.
