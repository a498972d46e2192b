# Where does the time of a national storm go?

The main job is a storm of 50,000 held patients at 400 hospitals that are 40 ms apart on 50 Mbit/s. Three hubs on 1 Gbit/s hold 60M identifiers and 4M standing requests, and predictions flow throughout.

**The question for many machines.** How long does that storm take, which phase takes the time, and do the machines compute, send, write or wait meanwhile? How many hospitals can three hubs carry?
One machine of 32 cores cannot say. [With 400 sites on it](../decisions/a-network-on-one-machine.md), 18 to 44% of the packets were late, so it would measure its own queue for cores. Three hubs of that size also need more disk than it has.

**The answer.** The storm takes **4.4 to 5.9 s, against a limit of 1.0 s,** so we missed the aim of 2 s. No prediction was refused. With the leader killed in it, it takes 9.2 to 11.3 s.
Most hospitals wait for 73 to 86% of the time, and no hub's line is full. They wait for the leader's one thread, which is busy for 54 to 73% of the time, and for steps that follow one another. So the next gain lies in how they coordinate.

## The table

This is 15efc43d **at the full size,** on 36 virtual machines. Four storms took 4.43, 5.87, 4.57 and 5.19 s. The rows show the last of them, and one column has the range of all four.
Times are seconds since the client began to send. Shares are percent, and are [measured](#how-it-was-measured) until 90% of the machines have finished. The first three shares can overlap.

| | machines | 50% | 90% | last | last, in four storms | computing | sending | disk | waiting | what they waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **The whole storm** | | | | **5.19** | 4.43 to 5.87 | | | | | |
| **Its limit** | | | | **1.03** | | | | | | 0.13 to send 0.8 MB at 50 Mbit/s; 0.28 for seven round trips; 0.12 for 50,000 reads of 19 µs on 8 threads; 0.07 for syncs and holders; 0.43 for 161 MB of bases on three lines of 1 Gbit/s. It is 0.6 without the bases. |
| 1. The asker sends its call | 1 | | | 0.17 | 0.17 to 0.52 | 81 | 8 | 0 | 15 | It hashes the ids and notes them in its trail. |
| 2. The leader has the call | 1 | | | 0.40 | 0.40 to 0.73 | 74 | 7 | 0 | 25 | The asker's line, on which the trail's deposit goes first. |
| 3. It has built the entry | 1 | | | 0.58 | 0.58 to 0.97 | 100 | 3 | 9 | 0 | Its thread judges 50,000 requests, in one step of 0.17 s. |
| 4. The entry is written | 1 | | | 0.75 | 0.75 to 1.12 | 94 | 8 | 77 | 0 | The other hubs. Meanwhile it reads the holders' rows. |
| 5. Holders have their orders | 400 | 1.92 | 1.94 | 2.01 | 1.72 to 2.01 | 6 | 0 | 0 | 93 | **The leader's thread, which is 99% busy** applying that entry. There is hardly a tail. |
| 6. They have offered a new base | 400 | 2.07 | 2.23 | 2.52 | 2.33 to 4.98 | 94 | 0 | 35 | 2 | **Slower machines.** The last 40 were on 7 machines. Each of those had lost 1.0 core-seconds to its host, against 0.04 for the median site's. They had only a quarter more work. |
| 7. They have attested | 400 | 2.09 | 2.25 | 2.53 | 2.39 to 5.29 | 89 | 0 | 36 | 4 | The same machines. This runs beside step 6. |
| 8. Sites have the last version | 400 | 3.75 | 3.98 | 4.16 | 3.30 to 5.04 | 15 | 4 | 1 | 81 | **The leader, which gives out the versions in turns** between six entries of attestations. Its thread is 69% busy, its line 11%, and the other hubs' lines 43%. The last 40 were told as soon as the median site, but took 0.43 s to collect the bases, against 0.14. Their machines had lost 14 times as much to their hosts. |
| 9. They have signed | 400 | 3.75 | 3.98 | 4.16 | 3.31 to 5.04 | 33 | 0 | 1 | 67 | This takes a few milliseconds. |
| 10. The fence is written | 1 | | | 4.27 | 3.43 to 5.19 | 85 | 7 | 15 | 15 | The last signature, and then the other hubs. The shares are those of the write. |
| 11. Keepers have the completions | 7 | 5.04 | 5.54 | 5.54 | 4.74 to 5.81 | 18 | 36 | 1 | 54 | The leader applies the fence for 0.24 s. Each keeper then gets about 1.7 MB on its 50 Mbit/s, one page after another. Nobody waits for the last three, and we did not find why they were last. |
| 12. The client hears `complete` | 1 | | | 5.19 | 4.43 to 5.87 | | | | | Four of the keepers. |
| The leader, until 3.98 | 1 | | | | | 93 | 7 | 27 | 6 | It used 2.0 of its 8 cores, and sent 54 MB. The one thread that decides was 73% busy. |
| The other hubs | 2 | | | | | 74 | 19 | 22 | 21 | Each used 1.2 cores, and sent 79 MB. |
| The asker | 1 | | | | | 23 | 13 | 0 | 68 | The leader. |
| The other keepers | 6 | | | | | 16 | 9 | 1 | 78 | The leader. |
| All other sites | 393 | | | | | 14 | 2 | 2 | 85 | The leader. Each used 0.07 cores. |
| **One erasure,** 200 in turn | | **0.50** | | 1.02 | | | | | | **The slowest 1% take 0.70 s or more.** The limit is 0.28 s, for seven round trips. It is acknowledged after 0.17 s, or 0.32 at p99. These were not sampled. |

The long tail of the signatures is 0.09 to 0.58 s. That of the offers is 0.29 to 2.8 s, and it decided the slowest storm. In that one, the last holder's machine lost 15 core-seconds to its host within 3.3 s.
Each late group of offers costs another version, so a site was sent 13 versions in that storm, against 3 to 5 in the others.

## Every run

All had 3,000 predictions and 10 new stays a second. The benchmark found no broken promise in any, and no prediction was refused except where the row says so.

| commit | run | complete, s | acknowledged, s | prediction p99, ms |
|---|---|---|---|---|
| b96ccf9c | 1.6M identifiers | 6.74, 7.52 | 3.8, 6.0 | 28, 45 |
| b96ccf9c | full size, with the third hub behind, or just back | 6.33, 8.71, 4.96 | 3.6, 7.2, 3.9 | 55, 34, 43 |
| 15efc43d | **full size** | **4.43, 5.87, 4.57, 5.19** | 4.1, 3.6, 3.2, 3.3 | 44, 120, 72, 75 |
| 15efc43d | with one hub down | 5.81 | 5.3 | 37 |
| 15efc43d | with a profiler on the leader | 5.60 | 3.0 | 147 |
| 15efc43d | with the hubs' databases read into the system's cache just before | 4.13, 5.35 | 1.9, 2.6 | 29, 112 |
| 15efc43d | **the leader killed** as it sent its reply, after 1.8 to 2.8 s | **11.27, 9.90, 9.19** | 10.8, 5.9, 6.5 | 33, 33, 81 |
| 15efc43d | three leaders killed in turn; **15,233 of 111,583 predictions refused** | 35.5 | 34.7 | 169 |
| 15efc43d | 200,000 patients, in four lists | 15.4 | 13.7 | 44 |

b96ccf9c has neither [the bases on the other hubs](../decisions/the-round-of-bases.md) nor [the storm on several threads](../decisions/a-storm-on-several-threads.md). Together they cut the leader's bytes from 202 MB to between 50 and 75.
They seem to gain over a second, but the runs overlap and did not alternate, so that is not shown. The slowest new stays waited 2.6 to 6.1 s in the four storms of the table.

**A killed leader costs about 5 s, where the aim is 2.** In the two runs that we sampled, a successor led after 0.9 and 1.7 s. All holders had attested to it after another 2.3 and 2.8 s.
It then sent 176 and 152 MB of versions itself, although another hub was up, and the last site signed at 8.7 and 9.0 s. We suppose that a new session's first version always has the bases in it.
The welcomes that [once took 20 s](four-hundred-hospitals.md#open-a-new-leader-after-many-storms) are gone.

**Three leaders in turn** was our mistake: we had set the trap on every hub. They died at 2.4, 5.4 and 27.4 s, and each was started 15 s later. So the hubs had no quorum for about 19 s, and no leader lasted until 30 s, which is more than a lease.
Every hospital refused predictions, for up to 9 s. No answer was wrong.

**137 hospitals away.** We killed them, and asked for 50,000 erasures a second later, with no predictions and none of the benchmark's checks. The list was acknowledged after 3.3 s, and fenced after 26.8 s, when their leases had run out.
By then 32,876 erasures were complete. Those sites were started together, 15 or 16 to a machine, and all was complete 11.7 s later.

## What broke at this size

**A hub that falls behind in a bulk load stays behind.** We enrolled 58.4M patients in 868 s, which wrote 5 MB of ledger a second. After 90 s, the third hub found that etcd no longer had all of an entry that it needed.
It then fetched from a peer's archive, through etcd, at about 1.7 MB a second. That is slower than the ledger grew. After 20 minutes we took away the 40 ms between the hubs, and it got 10 MB a second.
Only when it had the whole archive did it begin to replay, which took under nine minutes more. We did not notice for 20 minutes, since the other two carried on. By that rate, an emptied hub needs 50 minutes for its archive of 5 GB alone.

**Lists of 50,000, two at a time, got some 503s** while we made the standing requests, because their trail's deposit was late. Each went through when sent again. The 3.9M took 337 s.

## What stands in the way

Speed work stops here at five times the limit. These are in order of size, with the seconds that they take in the four storms.

| s | obstacle | what would remove it |
|---|---|---|
| 1.1 to 2.3 | From 90% of the offers to 90% of the versions. The leader has one entry in flight, and applies attestations between the turns. The other hubs' lines were at most 45% busy. | Write one version, and send its list from outside the leader's thread. A holder could attest a list with a bitmap. |
| 0.6 to 1.2 | The leader applies the requests before it tells any holder. The profile is flat. Around the profiled storm it also read 353 MB from its disk, since the system's cache held only part of the 7 GB. | Send the orders from the rows that were read ahead, and keep a list as one row. |
| 0.5 to 1.0 | From the fence to the client: it is applied, and the keepers get a copy of each erasure's fence and completion. | [Copies that name a list](../decisions/a-list-in-one-call.md#what-is-left). |
| 0.75 to 1.1 | Everything until the entry is written. The ids cross the asker's line three times: as the call, the deposit and the lookup. | Send them once. |
| 0.3 to 2.8 | The slowest holders. | The leader already goes on without a holder that is silent for a second. Half a core for each hospital made this worse than it need be. |

## How many hospitals can three hubs carry?

**We have shown 400. About 1,000 is our estimate,** with a storm of roughly 10 s. Three things grow, and the rest of this section is arithmetic.

- **The round of bases is 1 kB times the square of the hospitals.** On the two hubs that carry it, that is 0.65 s at 400 and 4 s at 1,000. After a change of leader it takes one line, which is 8 s at 1,000 and a whole lease at 1,800.
- **A new leader receives 32 MB** of hellos, keys and lists of what each site holds. That too grows with the square.
- **The leader's thread is 20 to 40% busy between storms,** with the timeline on. If that grows only in proportion to the hospitals, it is full at 1,000 to 2,000.

Memory is no limit: the hubs peaked at 1.0 to 1.5 GB, without etcd. Each had 12 GB on its disk.

## How it was measured

The machines were AMD EPYC, with 248 cores in all, and we held them for 68 minutes. Each hub had 8 cores and 1 Gbit/s, and was a round trip of 40 ms from every other node. The asker had 4 cores and the other six keepers 2, each with 50 Mbit/s.
**The other 393 sites ran 15 or 16 to a machine of 8 cores, and shared 800 Mbit/s there.** So each had fewer cores than a hospital would, but could receive faster. Packets had 9,000 bytes, and TCP was BBR.
Traffic ran through tunnels that use the machines' cores. **The hosts were busy:** during a storm they took 0.5 to 1.1 cores from the average site's machine, and 0.1 to 2.1 from the leader's. The quickest storm of the four had the least taken from its leader.

The storms' patients come from 1.58M with 80M records, and 50,000 of them have 65,000 holdings. The other 58.4M have one record each, so there were 138M records and not the target's 500M.
The standing requests name people whom nobody holds, and the storms raised them from 4.0M to 5M.

    export TAMSIN_LOG=warn,tamsin=info,tamsin::timeline=trace TAMSIN_LOG_FORMAT=json    # for every node
    tamsin-lab bench --cluster net --records 80M --scenarios single --singles 3
    python scripts/where-time-goes/fill.py net --identifiers 58_400_000 --at-once 8
    python scripts/where-time-goes/fill.py net --requests 3_900_000
    python scripts/where-time-goes/sample.py net MACHINE.gz                             # on every machine, meanwhile:
    tamsin-lab bench --cluster net --records 80M --loaded --scenarios storm --storm 50000 > storm.json
    python scripts/where-time-goes/report.py storm.json *.gz

The nodes log each message, entry and long step. Every 10 or 20 ms, the sampler reads the state of each of their threads. The clocks that we looked at were known to within 2 ms.
A node *computes* while one of its threads is runnable, and is on *disk* while one sleeps uninterruptibly. It *sends* for as long as its bytes take at its line's rate, in the busier direction. It *waits* when it does none of those.
A hub includes its etcd member. We did not measure what the logging and sampling cost. A storm starts just after the benchmark has looked up every patient, so the sites were still depositing those lines of their trails.

## Wrong guesses

- We expected 60M identifiers to make a storm slower than 1.6M. The same build took 6.7 and 7.5 s at the small size, and 5.0 to 8.7 s at the large one. The machines' noise is larger than that effect.
- We expected the other hubs' lines to shorten the round by two thirds. It took 2.1 to 3.3 s before and 1.1 to 2.3 s after, since the leader's thread holds it up as well.
- We suspected the disk of the slow step 5. With a warm cache it still took 0.47 and 0.84 s.

## A first table, at 40 hospitals on one starved machine

This is 91820f4a with 40 hospitals, 8M records and 158,000 identifiers, so it is **not the full size.** Other work kept 140 threads waiting for the machine's 32 cores, and 2.2% of the packets were late.
The storm of 50,000 took 17.5 s, where an idle machine needs 3.3 s. Its limit is 0.6 s: 0.13 to send 0.8 MB, 0.28 for seven round trips, 0.12 of reads, and 0.07 for syncs and holders. No prediction was refused.
Times are seconds from the request, and shares are percent.

| phase | machines | 50% | 90% | last | computing | sending | disk | waiting | leader's thread | its line |
|---|---|---|---|---|---|---|---|---|---|---|
| the call is sent | 1 | 0.47 | 0.47 | 0.47 | 95 | 0 | 0 | 5 | 9 | 0 |
| the leader has it | 1 | 0.70 | 0.70 | 0.70 | 67 | 5 | 0 | 32 | 31 | 5 |
| its entry is built | 1 | 1.02 | 1.02 | 1.02 | 100 | 0 | 0 | 0 | 91 | 0 |
| its entry is written | 1 | 1.46 | 1.46 | 1.46 | 82 | 5 | 0 | 18 | 11 | 5 |
| holders have their orders | 40 | 3.78 | 3.84 | 4.02 | 17 | 0 | 0 | 83 | 100 | 1 |
| holders have offered a base | 40 | 6.01 | 7.00 | 7.35 | 100 | 0 | 58 | 0 | 95 | 1 |
| sites have the version | 40 | 8.55 | 8.57 | 8.58 | 55 | 1 | 90 | 3 | 34 | 3 |
| sites have signed | 40 | 8.57 | 8.60 | 8.62 | 55 | 0 | 91 | 0 | 0 | 1 |
| the fence is built | 1 | 9.80 | 9.80 | 9.80 | 74 | 2 | 95 | 0 | 59 | 2 |
| the fence is written | 1 | 10.03 | 10.03 | 10.03 | 100 | 1 | 83 | 0 | 90 | 1 |
| holders have attested | 40 | 11.38 | 12.77 | 13.46 | 62 | 1 | 89 | 0 | 55 | 2 |
| the last attestation's entry is built | 1 | 15.57 | 15.57 | 15.57 | 96 | 2 | 12 | 1 | 84 | 2 |
| the last attestation's entry is written | 1 | 15.67 | 15.67 | 15.67 | 100 | 14 | 0 | 0 | 100 | 14 |
| keepers have their last long page | 7 | 16.48 | 18.00 | 18.00 | 65 | 14 | 1 | 32 | 40 | 3 |
| the client has heard | 1 | 17.50 | 17.50 | 17.50 | 85 | 6 | 54 | 6 | 0 | 0 |

The last holders had more work: 74 kB of orders and 539 core-ms, against 44 kB and 269. All were runnable about 30 times as long as they ran, so this table mostly shows the queue for cores.
Of 40 single erasures, the typical one took 475 ms and the slowest 573. `scripts/where-time-goes` made the table.
