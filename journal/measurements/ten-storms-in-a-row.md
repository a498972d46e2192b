# Where does the time of ten national storms in a row go?

**The question for many machines.** [One national storm](where-the-time-goes.md) takes about 5 s, but an outside test saw ten in a row take up to 17 s each, with a thirtieth of the identifiers.
How long do they take at the full size, which is 400 hospitals, 60M identifiers and 4M standing requests? What grows from one storm to the next, and what does the 202 wait for after the list is complete?
What happens to the loads beside them, and to a storm whose leader loses power?

One machine of 32 cores cannot say. [With 400 sites on it](../decisions/a-network-on-one-machine.md), 18 to 44% of the packets were late, so it would measure its own queue for cores. Three hubs of that size also need more disk than it has.

**The answer, at dbdcff31.** The slowest of ten took **7.6 s in one series and 4.8 s in another, against a limit of 1.0 s.** In the first, the leader's machine lost up to half of its cores to its host. No prediction was refused.
**What grows is the leader's queue.** After a storm, all 400 sites ask for the new lines of their trails, and an entry answers only 64 such questions. The next storm, its deposit and every load wait among them.
The 202 waits for that deposit. Most hospitals wait for 86% of the time and no line is full, so the next gain lies in how they coordinate.

## The table

This is the slowest storm of the second series, and one column has the range of all ten. Times are seconds since the client began to send.
Shares are percent, and are [measured](where-the-time-goes.md#how-it-was-measured) until 90% of the machines have finished. The first three shares can overlap.

| | machines | 50% | 90% | last | last, in ten storms | computing | sending | disk | waiting | what they waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **The whole storm** | | | | **4.76** | 3.64 to 4.76 | | | | | |
| **Its limit** | | | | **1.03** | | | | | | 0.13 to send 0.8 MB at 50 Mbit/s; 0.28 for seven round trips; 0.12 for 50,000 reads of 19 µs on 8 threads; 0.07 for syncs and holders; 0.43 for 161 MB of bases on three lines of 1 Gbit/s. |
| 1. The asker sends its call | 1 | | | 0.49 | 0.32 to 0.49 | 85 | 9 | 2 | 9 | It hashes the ids and notes them in its trail. About 0.1 s is the client's own list, which crossed the asker's line here. |
| 2. The leader has the call | 1 | | | 0.70 | 0.53 to 0.70 | 100 | 11 | 0 | 0 | The asker's line, on which 523 kB of the deposit went first. |
| 3. It has built the entry | 1 | | | 1.91 | 0.79 to 1.91 | 100 | 5 | 2 | 0 | **The call's turn in the queue,** while 17 other entries went by. The leader's thread was 34% busy, and building took 0.12 s. |
| 4. The entry is written | 1 | | | 2.07 | 0.95 to 2.07 | 100 | 7 | 13 | 0 | The other hubs, which get 1.75 MB. |
| 5. Holders have their orders | 400 | 2.29 | 2.30 | 2.33 | 1.24 to 2.33 | 8 | 0 | 2 | 91 | The leader's thread, which is 91% busy applying that entry. There is hardly a tail. |
| 6. They have offered a new base | 400 | 2.38 | 2.46 | 2.63 | 1.43 to 2.63 | 93 | 0 | 55 | 3 | **Slower machines.** The last 40 had orders of the same size, and were on 5 machines. Each of those lost 1.0 core-seconds to its host, against 0.03 for the median site's. |
| 7. They have attested | 400 | 2.40 | 2.49 | 2.66 | 1.43 to 2.66 | 38 | 2 | 52 | 22 | Their disks. The last 40 were on 4 machines. |
| 8. Sites have signed the last version | 400 | 3.41 | 3.53 | 3.74 | 2.66 to 3.74 | 12 | 7 | 1 | 82 | **The leader, which gives out three versions in turns** between five entries of attestations. Its thread is 50% busy, and its line 13%. The last 40 were on 20 machines. They were told as soon as the median site, but took 0.33 s to collect the bases, against 0.14. We did not find why. |
| 9. The fence is written | 1 | | | 3.83 | 2.77 to 3.83 | 53 | 6 | 7 | 42 | The last signature, and then the other hubs. |
| 10. The client has its 202 | 1 | | | 4.39 | 2.51 to 4.39 | 7 | 29 | 0 | 71 | **The deposit's last piece, which lay in the leader's queue from 1.19 to 4.14 s.** The asker had heard at 2.63 that the requests were accepted. |
| 11. It hears `complete` | 1 | | | 4.76 | 3.64 to 4.76 | 5 | 38 | 0 | 60 | Its lookup, which sends the 0.8 MB of ids again. |
| The leader, until 3.53 | 1 | | | | | 94 | 9 | 4 | 5 | It used 2.1 of its 8 cores, and sent 51 MB. The one thread that decides was 44% busy. |
| The other hubs | 2 | | | | | 99 | 21 | 12 | 0 | Each used 1.9 cores, and sent 79 MB. On average they lost 2.0 cores to their hosts. |
| The asker | 1 | | | | | 23 | 18 | 4 | 61 | The leader. |
| The other keepers | 6 | | | | | 9 | 8 | 4 | 83 | The leader. |
| All other sites | 393 | | | | | 11 | 2 | 4 | 86 | The leader. Each used 0.07 cores. |
| **One erasure,** 100 in turn | | **0.56** | 0.64 | 0.78 | | | | | | **The p99 is 0.71 s,** and the limit 0.28. It is acknowledged after 0.21 s, or 0.55 at p99. These were not sampled, and had no load beside them. |

## Every run

They ran in this order on one federation, with a second between two storms. All had about 1,800 predictions a second, and eight clients that loaded new patients and erased half of them.

| run | complete, s | 202, s | loads: median and p99, s | prediction p99, ms | cores that the leader lost to its host |
|---|---|---|---|---|---|
| 1.6M identifiers, with a profiler | 3.62, 3.80, 3.97, 5.09, 4.08 | 2.1 to 4.4 | 1.4, 4.5 | 87 | 0.7 to 2.9 |
| **full size, first series** | 4.33, 4.21, 5.02, 6.57, 3.75, 4.25, **7.61,** 6.62, 6.84, 7.57 | 2.3 to 7.0 | 1.4, 11.7 | 63 | 0.1 to 0.3 in the four quickest, and 2.3 to 3.7 in the others |
| with a profiler | 6.60, 6.87, 8.55, 7.49 | 3.2 to 7.9 | 2.6, 7.6 | 34 | 3.4 to 3.7 |
| **the leader loses power,** and its machine resets connections | **7.81** | 6.6 | 3.0, 5.9 | 51 | 2.2 |
| **the same, but its machine stays silent** | **10.00** | 7.8 | 1.1, 8.1 | 90 | 3.4 |
| **full size, second series** | 3.64, 3.69, 3.94, 3.92, 3.77, 4.24, 4.23, 4.04, 3.84, **4.76** | 2.5 to 4.4 | 1.3, 4.0 | 38 | 0.1 to 0.5 |

We added the second series after we had seen what the first leader lost to its host, and gave the lead to the hub that had lost least. So it is the better case, and the first shows what a crowded host costs.

None of 409,016 predictions was refused, and none that began after a storm came from a version seen before it. At the end, every list had erased 50,000, and all 390 erasures beside them were complete.
Of the storms' 1.6M patients and the 815 that were loaded beside them, none was lost, and none that was erased was still held.

## What the time goes to

**The queue.** In each storm of the second series the leader got about 2,100 questions about trails and 490 about runs. Each counts as a 64th of the room that an entry has for calls, and the median write was followed by 65 replies.
When the first three storms arrived, 33, 172 and 266 calls stood unanswered. The later ones found 320 to 490, and the most was 673. A site's calls keep their order, so its erasure also waits behind its own questions.

**The 202.** The asker deposits 0.8 MB of its trail in two or three pieces. Each waits in that queue, is written, and is saved by the keepers before the next is sent. So the 202 came 0.7 to 1.9 s after the requests were accepted.
A piece that takes over 1.5 s makes the next deposit begin with a small one, so every other storm of the second series had three.

**The leader's work.** In a storm of the second series it sent 20 MB of pages to the keepers, 20 MB of versions, 3.5 MB of heads and 1.8 MB of orders. It applied entries for 0.85 s, of which the storm's own took 0.23 to 0.31.
The first leader needed 0.34 to 0.74 s for that step while its host was quiet, since it read from its disk, and 1.0 to 1.6 s otherwise. The profile is flat. Each single erasure adds a fence of 41 kB, which has every site's signature.

**A dead leader.** The power went about 1.3 s into the storm, and the successor wrote its first entry about 0.9 s later. After another 0.7 to 1.0 s it had welcomed all sites, which sent it 32 MB. The asker then sent its list again.
The one other hub carried all 150 MB of bases, which is 1.2 s of its line, while the leader sent under 50 MB. In the silent case the successor was the crowded machine, and took 1.7 s to apply the entry.

## What stands in the way

These are the seconds in the second series.

| s | obstacle |
|---|---|
| 1.4 to 1.9 | From the median offer to the last signature. The limit is 0.43. |
| 0.5 to 1.1 | From the fence to the client: the keepers' copies, the deposit if it is late, and the lookup that follows the 202. |
| 0.2 to 1.2 | The call's wait in the leader's queue, and the building of its entry. |
| 0.5 to 0.7 | Everything until the leader has the call. |
| 0.3 to 0.5 | Writing and applying the entry, before any holder is told. |

## How it was measured

The layout is [that of the single storm](where-the-time-goes.md#how-it-was-measured): 36 virtual machines with 248 cores of AMD EPYC, which we held for 26 minutes. Each hub had 8 cores and 1 Gbit/s, and was 40 ms from the other nodes.
The asker and the six other keepers each had a machine and 50 Mbit/s. **The other 393 sites ran 15 or 16 to a machine of 8 cores, and shared 800 Mbit/s there.** Packets had 9,000 bytes.
Traffic ran through tunnels that use the machines' cores. **Speeds vary between runs, and processors by up to a factor of two between machines.** The timeline and the sampler were on throughout.

The client was the outside test's script, which is not in this repository. It sends each storm to `/v1/erasure-lists` at site-1, and after the 202 asks for that list with `wait=complete`.
**Its 1.6M patients have only two records each,** and a fifth of them are at two hospitals. So holders had less to do than with the benchmark's patients, and there were 62M records and not the target's 500M.
The storms raised the standing requests from 4.0M to 5.3M. A hub's disk lost nothing with its power here, since only its programs were ended, without closing their connections.

    python scripts/where-time-goes/fill.py net --identifiers 58_400_000 --at-once 8     # and meanwhile:
    python scripts/where-time-goes/fill.py net --requests 3_750_000
    python scripts/where-time-goes/sample.py net MACHINE.gz                             # on every machine, during the storms
    python scripts/where-time-goes/in_a_row.py storms.jsonl *.gz

We filled the federation with no delays or caps, which took 552 s. Both other hubs fell behind even so, and all three voted again about 100 s later.

## Wrong guesses

- We expected the outside test's 17 s, and saw 8.6 at worst without a fault. That test ran 0718e156, with more records. We did not run that commit, so we cannot say which difference counts.
- The first series looks as if each storm slowed the next, from 4 s to 7. The time that the host took from the leader explains it better, since the second series came later and was quicker.
- We first took the deposit to wait behind the storm's attestations. But it also lay there while entries of a hundred bytes went by, and counting the replies after each write showed why.
- Our first table took the first signature after the storm's entry for the storm's. A single erasure beside it raises the watermark sooner, so the script now looks for the version that follows the last offer.
