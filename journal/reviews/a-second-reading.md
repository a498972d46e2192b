# A second reading of what the simulator leaves out

**The problem.** The simulator runs the protocol, but not the daemons around it, the real engine or a real disk.
So those were read again, with fresh eyes, looking for lost data, wrong answers and erasures that never end.
Figures are from release builds on a 32-core VM that was busy with other work (load average 60 to 130).

## Wrong answers

Each was first shown by a failing test.

| what was wrong | now |
|---|---|
| A replay found a patient's records damaged and went on without them. If the same records were sent again before that slice ended, the store saw no change, and the shard stayed inexact. | Replacing a damaged frame always counts as a change (4bde1ae). |
| `records_missing` noticed damage at a running site by counting patients. One new hour of the damaged patient put the count right. | Loads and damage only cast *doubt* on a patient, and the disk decides. The order in which they are heard of no longer matters (4bde1ae). |
| After a failed write or sync of its requests, a site saved later heads without them. The hub sends only requests after the saved head, so a recovery would have lacked them. A power cut could do the same. | Requests are kept until a sync succeeds (061ba7c). A head names the requests that it outran, and counts only if they are intact (ce049e9). Syncing them first would have put a third sync before many acknowledgements. |

## Bad blocks

*Overturned in part: the probe [was not enough](../bugs/passing_read_error_destroys_records.md).*

An unreadable block stopped a site from starting. At a running site it was worse: the system reads a block before it
changes part of it, so one wipe failed for ever, and every later purge waited behind it.

The obvious cure, to count a failed read as damage, is a trap. Damaged frames are wiped, so a cable that was loose for
a second would cost every record read in that second. A block is therefore given up only after three failures, with a
probe written, synced and read back after each (`store/src/salvage.rs`, 4bde1ae). It is then overwritten whole, which
makes a disk use a spare. This was tested on a disk in memory, not on a failing device.

## A long batch held up erasures

One client sent batches of 3M short rows (41 MB) without pause, while ten patients were erased 1.3 s apart.

| | erasure, sent to complete, ms | a batch, s |
|---|---|---|
| the batch keeps its version | 25 to 3,448; 1,035 to 1,976 | 2.0 to 12.2; 2.4 to 3.3 |
| **it gives way and starts again** (60f05ab) | 39 to 60; 35 to 68 | 2.7 to 9.9; 2.4 to 8.6 |

A batch is left alone for its first 200 ms, and again once it has given way for 10 s, so none starves. We had expected
64 MiB of ordinary records to show the fault too, but they delayed an erasure by 141 ms at most.

## Large loads

Twelve clients each sent a 52 MB table of 552,000 rows twice. Only one such table is in memory at a time, so the rest
had to be the allocator: glibc keeps freed memory for the thread that used it, and eight threads take turns.

| | the site's peak, MiB, each run |
|---|---|
| before | 406, 282, 353 |
| `MALLOC_ARENA_MAX=2` | 363 |
| fixed trim and mmap thresholds | 283, 412, 410 |
| stays give up their spare room | 352, 257 |
| the same, with fixed thresholds | 338, 353, 351 |
| **the same, with `malloc_trim` after each table of 16 MiB or more** (6ef32a4) | **218, 231, 223, 218** |

The first run with thresholds looked like the cure, and was luck. No test guards these figures.

## Found, and left

- A hub never forgets an entry or a version. By the sizes of its types that is 72 bytes an entry, 40 a version and 48
  for each slot that changes. One small load a second would add about 7 GB a year. The cure is to page these from disk.
- The mirror has no copy of the site's requests. The ledger refills them, so they are lost only together with the ledger.
- Nothing reads records just to check them, so rot in either copy waits for a load, an erasure, a replay or a restart.
  (Since then, [a scrub does](../decisions/loss-by-content.md).)
- A batch gives way only between stays, and not while its thread has turned to another table. One lease is still the bound.
- A correction that was refused for a disk error can come back, if the site dies before it has cut the bytes off again.
