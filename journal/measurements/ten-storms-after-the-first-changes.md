# Where does the time of ten national storms go after the first changes?

**The question for many machines.** At dbdcff31, [ten storms in a row](ten-storms-in-a-row.md) took 3.6 to 7.6 s each, against a limit of 1.0 s.
Since then the leader's queue, the applying of entries, the keepers' copies, the round of bases, the asker and a hub's catching up have all changed. Each change was timed alone on one machine.
How long do the storms take together at 03b4aa3e, with 400 hospitals, 60M identifiers and 4M standing requests, and where has the bottleneck moved?
How long does a hub with an empty disk need until it votes again at that size, 40 ms from the others?

One machine of 32 cores cannot say, for the same reasons as before.

**The answer.** The slowest of ten took **3.6 s and the median 2.5, against a limit of 1.0 s.** With an equally quiet leader, dbdcff31 took 4.8 and 3.9. No prediction was refused, and nothing grows from storm to storm.
The leader's queue is gone, and the 202 and the lookup no longer delay the end. **The largest stretch is now the tail of slow sites,** which the storm waits for twice: for their offers, and for their signatures.
An emptied hub votes again after **167 s.**

## The table

This is the slowest of the ten, with [the same columns, limit and method](ten-storms-in-a-row.md#how-it-was-measured) as before. Times are seconds since the client began to send, and shares are percent.

| | machines | 50% | 90% | last | last, in ten storms | computing | sending | disk | waiting | what they waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **The whole storm** | | | | **3.60** | 2.31 to 3.60 | | | | | |
| **Its limit** | | | | **1.03** | | | | | | 0.13 to send the list, 0.28 for round trips, 0.12 for reads, 0.07 for syncs and holders, and 0.43 for the bases. |
| 1. The asker sends its call | 1 | | | 0.25 | 0.18 to 0.29 | 61 | 0 | 0 | 39 | The client's own list, which crossed the asker's line. |
| 2. The leader has the call | 1 | | | 0.54 | 0.48 to 0.57 | 93 | 9 | 7 | 0 | The asker's link, which takes twice as long as its rate explains. We did not find why. |
| 3. It has built the entry | 1 | | | 0.69 | 0.60 to 0.72 | 100 | 4 | 0 | 0 | Reading ahead, and then building. |
| 4. The entry is written | 1 | | | 1.02 | 0.83 to 1.03 | 100 | 5 | 25 | 0 | The other hubs until 0.83, and then **the copy of the state to which it applies the entry.** |
| 5. Holders have their orders | 400 | 1.07 | 1.09 | 1.30 | 0.92 to 1.30 | 35 | 2 | 7 | 64 | The leader's thread. The last one's machine lost 1.7 core-seconds to its host meanwhile. |
| 6. They have offered a new base | 400 | 1.23 | 1.48 | 2.20 | 1.35 to 2.20 | 92 | 4 | 53 | 2 | **Slower machines.** The last 40 had orders of the same size, and were on 4 machines. Each of those lost 3.0 core-seconds, against 0.1 for the median site's. |
| 7. They have attested | 400 | 1.24 | 1.55 | 3.42 | 1.40 to 3.42 | 57 | 12 | 49 | 16 | **One slow machine,** whose 16 sites all attested after 3.2. The last was on disk for 1.1 s. The storm's end waited for it. |
| 8. Sites have signed the last version | 400 | 2.43 | 2.59 | 2.86 | 2.10 to 2.86 | 27 | 5 | 3 | 68 | **The last offers,** which came in a second version. The last 40 to sign were again on 4 machines that lost cores. |
| 9. The fence is written | 1 | | | 3.03 | 2.19 to 3.03 | 100 | 5 | 5 | 0 | The last signature, and then the other hubs. |
| 10. The client has its 202 | 1 | | | 1.42 | 1.21 to 1.54 | 47 | 45 | 3 | 20 | The keepers' copies. No other phase waits for this one. |
| 11. It hears `complete` | 1 | | | 3.60 | 2.31 to 3.60 | 6 | 7 | 0 | 91 | The last attestation. In most storms it comes 0.12 to 0.15 s after the fence. |
| The leader, until 2.59 | 1 | | | | | 97 | 19 | 11 | 0 | It used 2.8 of its 8 cores, and sent 65 MB. The one thread that decides was 36% busy. |
| The other hubs | 2 | | | | | 99 | 21 | 16 | 0 | Each used 2.4 cores, and sent 66 MB. |
| The asker | 1 | | | | | 21 | 18 | 2 | 64 | The slowest sites. |
| The other keepers | 6 | | | | | 13 | 6 | 4 | 80 | The leader, and then the slowest sites. |
| All other sites | 393 | | | | | 25 | 3 | 8 | 72 | The same. Each used 0.12 cores. |
| **One erasure,** 100 in turn | | **0.50** | 0.56 | 0.75 | | | | | | **The p99 is 0.71 s,** as before, and the limit 0.28. It is acknowledged after 0.19 s, or 0.37 at p99. These were not sampled. |

## Every run

They ran in this order on one federation, with predictions, loads and single erasures beside them.

| run | complete, s | at dbdcff31 | 202, s | loads: median and p99, s | prediction p99, ms | cores that the leader lost to its host |
|---|---|---|---|---|---|---|
| 1.6M identifiers, with a profiler | 2.20, 1.99, 2.37, 2.00, 1.78 | 3.6 to 5.1 | 1.2 to 1.4 | 0.5, 1.3 | 27 | 0.1 to 0.2 |
| its leader loses power 0.6 s in | 5.15 | | 3.6 | 0.7, 3.0 | 27 | 1.8 |
| **full size** | **3.60,** 2.45, 2.78, 2.38, 2.49, 2.61, 2.91, 2.43, 2.31, 3.05 | 3.6 to 4.8 | 1.2 to 1.5 | 0.5, 1.3 | 41 | 0.2 to 0.7 |
| with a profiler | 2.73, 2.79, 2.36 | | 1.4 to 1.5 | 0.4, 1.4 | 43 | 0.0 to 0.2 |
| **the leader loses power** 1.3 s in | **4.67** | 7.81 | 3.6 | 0.9, 3.4 | 33 | 0.9 |
| after an emptied hub has returned | 2.77 | | 1.7 | 0.5, 1.4 | 33 | 0.1 |

None of 208,266 predictions was refused, and none that began after a storm came from a version seen before it. Every list had erased 50,000, and all 440 erasures beside them were complete.
No patient was lost, and none that was erased was still held. The dead leaders' machines reset their connections, and we did not repeat the silent case.

These were other machines than last time: 36 with 248 cores, held for 23 minutes. In the ten storms, four or five of the sites' machines lost 2 to 4.6 of their 8 cores to their hosts, and mostly one follower did too.
Each had 15 or 16 sites, so the tail is probably longer than where each hospital has a machine. **Speeds vary between runs, and processors by up to a factor of two between machines.**

## What stands in the way

These are the medians of the ten storms, in the order in which the stretches come.

| s | obstacle |
|---|---|
| 0.52 | Everything until the leader has the call. Its 0.8 MB take 0.28 to 0.34 s, where the line needs 0.15. |
| 0.48 | Building, writing and applying the entry, before any holder is told. The write waits for 50,000 reads of saved rows, which end 0.06 to 0.19 s after the first follower has begun. |
| 0.12 | The median holder's offer. It takes 58 ms of a core among 150,000 patients, and took 22 among 4,000. |
| **0.45** | **The last holder's offer.** The bases travel meanwhile: the median site has 95% of them 0.6 to 0.9 s after its orders, and 0.5 s at the small size. |
| 0.32 | From then to the median signature. The version's entry waits behind attestations, is written, and is sent to all, with 18 kB for each site. |
| **0.40** | **The last signature.** In four storms a tenth of the sites got the version at least 0.17 s after the median site. In the one that we traced, that happened on quiet machines too, though the leader had sent all within 10 ms. |
| 0.26 | The fence's write, the keepers' copies of it, and the reply. |

**At the small size the leader's writes mattered more.** The deposit and the attestations, of about 1 MB each, were written before the version, which was built up to 0.4 s after the last offer.

**A dead leader.** At full size its successor built its first entry 1.2 s after the fault. It needed another 1.3 s to welcome the sites, take their 32 MB and hear their offers again. The sites had collected the bases meanwhile.
At the small size the fault came before the entry was written, so the asker sent its list again. Then a version with only three new bases came in the middle of the round, and the hubs sent 233 MB of bases in place of 160.
The site that we traced stopped collecting at that version, and began anew at the next. One late offer then cost a second fence and 0.3 s.

## An emptied hub

We killed a follower at full size, deleted its `data/` and started it again, with no load, 40 ms and 1 Gbit/s. **All three hubs voted after 167 s.**
It took 8 s to join, 144 s to fetch 6.9 GB of database and about 5.3 GB of ledger, and 14 s to check the copy against the second hub. Its line needs 98 s for those bytes.
They came at 111 to 114 MB/s at best, and at 53 to 84 while its host took about four of its cores. It then followed through a storm. We never had it lead, so no client read from its copy.

Filling the federation took 550 s. The followers kept within seven entries whenever we looked, and all voted 9 s after the end, against 100 s before. But the count of voting hubs changed between 1 and 3 every few seconds meanwhile.

## Wrong guesses

- We put the call's slow journey down to TCP's slow start after an idle time. But these machines use BBR, which has none.
- We put the late versions down to TCP's timeout after a loss. But that leader had counted only 21 timeouts. It had sent 3,717 probes for lost last packets, which may be the cause.
