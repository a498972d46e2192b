# Where do ten national storms stand at the end of the speed work?

**The question for many machines.** [After the first changes](ten-storms-after-the-first-changes.md), the slowest of ten storms took 3.6 s, against a limit of 1.0 s and an aim of 2 s.
Its tail came from machines on which 16 sites shared 8 cores, which no hospital would do. How long do the storms take with all the changes, and with a core for each site? How much of the gain is the code's, and how much the layout's?
At 400 hospitals, 60M identifiers and 4M standing requests, what does a dead leader cost, and what do twelve lists at once do to the others? How long does a lost ledger stop predictions and requests?

One machine of 32 cores cannot say, [for the same reasons as before](ten-storms-in-a-row.md).

**The answer, at 3091a821.** The slowest of ten took **2.08 s and the median 1.87, against a limit of 1.0 s.** With the sites confined to half their cores, they took 2.09 and 1.71. Of these twenty storms, 15 ended within the aim of 2 s.
Until we took the ledger away, no prediction was refused, and no patient was lost or wrongly kept. **A dead leader still costs 4 to 5 s more,** for two reasons that are new.
**A lost ledger was not back after 8 minutes,** because 60M identifiers must be written again twice, one entry at a time.

| | aim | dbdcff31 | 03b4aa3e | now | |
|---|---|---|---|---|---|
| The slowest of ten storms, s | 2 | 4.76 and 7.61 | 3.60 | **2.08 and 2.09** | missed by 0.1 |
| Loads beside them, p99, s | 1 | 4.0 and 11.7 | 1.3 | 1.19 and 1.05 | missed |
| The leader loses power, s | 4 | 7.81 | 4.67 | **6.00** | missed |
| The same, but its machine stays silent, s | 4 | 10.00 | | **7.32** | missed |
| Predictions refused in storms, faults and twelve lists at once | none | | | none of 220,534 | met |
| A single erasure's 202 beside twelve lists, at worst, s | 2 | | | 1.70 | met |
| The leader's longest step beside them, s | 0.1 | | | 0.67 | missed |
| Predictions and requests after a lost ledger, minutes | 2 and 3, after 1.15M erasures | | | **neither within 8,** after 5.7M | missed at this size |
| Progress in the status meanwhile | shown | | | no change for up to 91 s | partly met |

## The layout differs from the earlier runs

**The 393 sites that are not keepers ran 7 or 8 to a machine of 8 cores, and no longer 15 or 16.** Each machine had 400 Mbit/s for them. That made 61 machines with 448 cores of AMD EPYC, which we held for 26 minutes.
The storms drew on 2M patients and not 1.6M, out of the same 60M. Everything else, the limit included, is [as in the baseline](ten-storms-in-a-row.md#how-it-was-measured). **Speeds vary between runs, and processors by up to a factor of two between machines.**

To tell the code's gain from the layout's, the second series confined each machine's sites to 4 cores with `taskset`, which is the earlier share. It was no slower, so the share of cores does not explain the gain.
That does not restore the old layout, since the tunnels kept all 8 cores, and a starved machine held half as many sites. These were also other hosts, and we did not run 03b4aa3e on them.
The median storm has gained 0.68 s since then. The first 0.18 s lie before the holders have their orders, where the layout plays no part. Some of the other 0.50 s may be the layout's.

## The table

This is the slowest storm of the first series. Times are seconds since the client began to send, and shares are percent, [measured](where-the-time-goes.md#how-it-was-measured) until 90% of the machines have finished.

| | machines | 50% | 90% | last | last, in ten storms | computing | sending | disk | waiting | what they waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **The whole storm** | | | | **2.08** | 1.77 to 2.08 | | | | | |
| **Its limit** | | | | **1.03** | | | | | | 0.13 to send the list, 0.28 for round trips, 0.12 for reads, 0.07 for syncs and holders, and 0.43 for the bases. |
| 1. The asker sends its call | 1 | | | 0.18 | 0.15 to 0.22 | 48 | 0 | 0 | 52 | The client's own list, which crossed the asker's line. |
| 2. The leader has the call | 1 | | | 0.44 | 0.39 to 0.48 | 95 | 4 | 13 | 0 | The asker's link. The leader's thread was idle. |
| 3. It has built the entry | 1 | | | 0.58 | 0.51 to 0.66 | 96 | 4 | 4 | 0 | Reading ahead, and then a step of 0.11 s. |
| 4. The entry is written | 1 | | | 0.77 | 0.67 to 0.95 | 100 | 8 | 19 | 0 | The other hubs, which get 1.75 MB, and the copy of the state to which it applies the entry. |
| 5. Holders have their orders | 400 | 0.81 | 0.82 | 0.91 | 0.77 to 1.09 | 31 | 2 | 10 | 68 | The leader's thread, which is busy throughout. The last one's machine lost 0.65 core-seconds to its host. |
| 6. They have offered a new base | 400 | 0.85 | 0.93 | 1.22 | 0.97 to 1.29 | 86 | 2 | 67 | 4 | **Slower machines.** The last 40 had orders of the same size, and were on 6 machines. Each of those lost 0.77 core-seconds, against 0.02 for the median site's. |
| 7. They have attested | 400 | 0.86 | 0.98 | 1.86 | 1.06 to 1.86 | 40 | 7 | 41 | 30 | **One slow machine,** which lost 3.8 of its 8 cores. Its last site was on disk for 0.42 s, and the storm's end waited for it. |
| 8. Sites have signed the last version | 400 | 1.39 | 1.46 | 1.72 | 1.53 to 1.82 | 16 | 13 | 0 | 74 | **The bases, on the hubs' lines.** The last 40 were on 9 machines that each lost 1.5 core-seconds. |
| 9. The fence is written | 1 | | | 1.80 | 1.63 to 1.94 | 94 | 4 | 21 | 0 | The last signature, and then the other hubs. |
| 10. The client has its 202 | 1 | | | 1.18 | 1.07 to 1.32 | 19 | 45 | 0 | 42 | The keepers' copies. No other phase waits for this one. |
| 11. It hears `complete` | 1 | | | 2.08 | 1.77 to 2.08 | 15 | 7 | 1 | 84 | The last attestation. In the other nine storms it comes 0.10 to 0.14 s after the fence. |
| The leader, until 1.46 | 1 | | | | | 97 | 32 | 14 | 0 | It used 2.7 of its 8 cores, and sent 53 MB. The one thread that decides was 31% busy. |
| The other hubs | 2 | | | | | 97 | 35 | 12 | 0 | Each used 2.4 cores, and sent 61 MB. |
| The asker | 1 | | | | | 20 | 32 | 0 | 54 | The leader, and then the bases. |
| The other keepers | 6 | | | | | 14 | 13 | 4 | 75 | The same. |
| All other sites | 393 | | | | | 13 | 5 | 4 | 82 | The same. Each used 0.10 cores. |
| **One erasure,** 100 in turn | | **0.37** | 0.40 | 0.49 | | | | | | **The p99 is 0.49 s,** against 0.71 before and a limit of 0.28. It is acknowledged after 0.14 s, or 0.26 at p99. These were not sampled. |

## Every run

They ran once each, in this order on one federation, with predictions, loads and single erasures beside them. The first began 25 s after the fill, which took 475 s.

| run | complete, s | 202, s | loads: median and p99, s | prediction p99, ms | cores that the leader lost to its host |
|---|---|---|---|---|---|
| **a core for each site** | 2.01, 1.86, 2.01, 1.87, 1.87, 1.80, 2.07, **2.08,** 1.77, 1.79 | 1.07 to 1.32 | 0.43, 1.19 | 33 | 0.0 to 1.1 |
| **half a core for each site** | 1.81, 1.67, 1.73, 1.69, 1.90, **2.09,** 1.63, 1.63, 1.80, 1.66 | 1.05 to 1.31 | 0.42, 1.05 | 18 | 0.1 to 1.2 |
| the leader loses power about 1 s in | **6.00** | 5.78 | 0.41, 2.84 | 29 | 0.0 |
| the same, but its machine stays silent | **7.32** | 6.88 | 0.89, 5.46 | 12 | 0.3 |
| six hospitals send two lists each at once | 4.03 to **17.29** | 2.47 to 16.65 | 1.53, 2.49 | 32 | 2.1 |

Each of the twelve lists got its 202 at the first try, and one was complete every 1.4 s. Another hospital sent 14 single erasures meanwhile, whose 202 took 0.95 s at the median and 1.70 at worst.

The check then found all 34 lists complete with 50,000 each, and so were the 425 erasures beside them. No patient was lost, and none that was erased was still held.
No prediction that began after one of the 22 storms came from a version seen before it. No program ended by itself.

## A lost ledger

We killed all three hubs, deleted their `data/` and started them again, with 5.7M erasures and the same delays and caps. The status named the loss and the command 8 s later, and we ran `tamsin recover` at all 400 sites at once.
**Neither predictions nor requests were back after 8 minutes, when we gave up.** So we could not check the record afterwards, and this run does not show that a recovery of that size is right. No program ended, and the leader wrote entries throughout.

| what the sites put back | entries | MB | from, s | until, s | how far it had come |
|---|---|---|---|---|---|
| Erasures | 360 | about 210 | 1 | 475 | 3.0M after 60 s, and 5.6M after 332 s. |
| Rosters | 1,069 | about 850 | 34 | 485 | About 53M of 58M identifiers. |
| What each site holds of each patient (`Confirm`) | 312 | 1,045 | 335 | 480 | About 16M, at 155,000 a second. |

At those rates it would have needed at least 5 minutes more. The aims were set for 1.15M erasures and far fewer identifiers, and here the first 1.9M erasures were back after 30 s.

The status and the refused requests gave the true reason, as in "it has 2975270 erasures so far, and 400 of the sites have yet to vouch". But the first number stands still while rosters are written, and did so for the last 91 s that we saw.
**The second number stayed at 400 for all 8 minutes.** A refused prediction said only that the site has no lease.

## What stands in the way

These are the medians of the first series, in the order in which the stretches come.

| s | its limit | obstacle, and the measurement that shows it |
|---|---|---|
| 0.45 | 0.15 | Everything until the leader has the call. The client's list takes 0.18 s to become a call. That needs 0.23 to 0.31 s on a line whose rate explains 0.15, and we still do not know why. |
| 0.37 | | Building the entry takes 0.12 s, writing and applying it 0.22, and sending the orders 0.04. Nothing else can begin meanwhile. |
| **0.58** | 0.43 | **The bases.** The median site has 95% of them 0.51 to 0.55 s after its orders. Each follower sends 61 MB, which is 0.49 s of its line, and the leader 36 MB beside 16 MB of other messages. Only fewer bytes or more lines can gain much here. |
| 0.23 | | **The last signature.** In each storm the worst machine lost 2.7 to 4.1 of its 8 cores to its host, and the last signers were mostly on such machines. Exactness makes the storm wait for every site. |
| 0.25 | | The fence's write, the keepers' copies of it, and the reply. |

**A dead leader's successor** wrote its first entry about 1.3 s after the fault. Each of the two runs then lost about 2 s more, in its own way. Times are seconds since the storm began.

- **The 202 waited for the asker to read the list's lines of its trail.** The successor refused a call at 3.32 s, which by its place was the list's deposit. The deposit was not sent again before the 202.
  The asker sent a mark instead, for which it must first fetch those lines. Ten pages of 80 kB came in turn from 3.49 to 5.62 s, although the fences after the storm's version had been built at 3.99 and 4.13.
- **In the silent case, the successor's second write took 2.0 s,** from 2.27 to 4.30 s. Its thread was idle, and it welcomed no site until then. Its log says that a call to etcd had no answer in time. We did not find why.
  The deposit was refused here too, at 5.20 s. It went again in two pieces, for which the 202 waited until 6.88.

**A lost ledger waits for one entry after another.** Of 485 s, the leader spent 200 building entries, 173 waiting for their writes and 113 applying them, and these add up to the whole.
Its machine used 3 to 4 of its 8 cores whenever we looked, and the 2.1 GB of entries need 34 s of its line for two followers. Nobody is served until all rosters are back, and the time grows with the identifiers.

**The leader's steps are still longer than 0.1 s.** Its gauge read 0.15 s in the second series. Beside the twelve lists it read 0.67, while its host took 2.1 cores. It had applied one entry of 404 attestations for 0.44 s, and then built a list's entry for 0.23.
A follower's longest step was 2.5 s there, and its thread was 86% busy.

**Loads wait for a storm's entries.** Their median is 0.43 s and their p90 0.95. We did not trace the slowest.

## Wrong guesses

- We expected the confined sites to bring the tail back. But the series was quicker, perhaps because the hubs had settled after the fill: the leader used 2.2 cores in it, and 3.1 in the first. The tail comes from machines that their hosts starve, however many cores they have.
- We took the erasures to be the bulk of a recovery. They were a tenth of its bytes.
- We expected a dead leader to cost less than the 4.67 s of the last run, since the storm itself had become quicker. One run of each kind cannot say how often the two new waits occur.
