# What limits a storm at 400 hospitals?

**The question for many machines.** How long does a storm of 50,000 take at 400 hospitals that are 40 ms apart, and what does it wait for?
One machine of 32 cores cannot say. [With 400 sites on it](../decisions/a-network-on-one-machine.md), 18 to 44% of the packets were late, and the sites' own work takes longer than the whole storm should.

**The answer.** It took 13 s and now takes 6, so we missed the aim of 3. One *round*, which is every hospital's new base to every site, is 161 MB, or 1.3 s of the leader's line.
The rest is mostly work on 50,000 items, done one step after another. A change of leader after many storms [is still far too slow](#open-a-new-leader-after-many-storms).

## How it was measured

We used 31 virtual machines with 208 cores (AMD EPYC), three times. Each hub had 8 cores and 1 Gbit/s. The site that took the storm and the next six, which started first in order to become the keepers,
each had a machine and 50 Mbit/s. The other sites ran twenty to a machine of 8 cores, **with no cap of their own.** Packets had 9,000 bytes and TCP was BBR, so connections started faster than on most real networks.
Traffic ran through tunnels that use the machines' cores, and machines can differ in speed by a factor of two.

    tamsin-lab bench --cluster net --records 20M --storm 50000 --singles 40 --scenarios single,storm

The runs had **20M records of 394,371 patients, or 80M of 1,579,994,** each with one identifier. The aim is 500M and 60M. A hub that must read its database for every patient will be slower than this.
A temporary patch made the leader log its writes, its long steps, and its messages by kind. The times include that patch.

| | 6881317d, 20M | before, 20M | all but the last two changes, 20M | after, 80M | aim |
|---|---|---|---|---|---|
| Storm complete, s | over 49 | 13.2 | 6.3, 5.7 | 6.1, 6.1 | 3 |
| its acknowledgement, s | a 503 after 22, and a 202 after 27 more | 6.9 | 3.4, 3.7 | 3.4, 3.6 | |
| its versions, MB | | 506 | 187 | 186 | |
| the slowest loads beside it, s | | 2.3 | 5.0, 3.4 | 3.1, 4.1 | |
| The leader killed 1.5 s after it began to write the storm, s | | | 9.5 | **33.5** | 3 more |
| One erasure, p99, ms | | 480 | 460 | 459 | 550 |
| its bytes to the sites, with no records arriving, MB | | | 0.98 | | 0.8 |
| The idle leader's thread, share of a core | | 16% | 14% | 9% | |

The benchmark found no violation, and none of its 3,000 predictions a second was refused, except 15 in the run in bold, which the last section explains. The first column is from the site's metrics, since we stopped that run before its checks had ended.
"Before" also lacks the hub's database and the short welcomes. Loads beside a storm wait longer than they did, because they queue behind its one long entry and its pages.

**140 hospitals away** was run once, with the third column's code. We killed those sites and asked at once for 20,000 erasures, of which 12,415 were new. They were acknowledged in 1.6 s and fenced at 26 s, when the dead sites' leases had run out.
Single erasures were then fenced in under 0.45 s. The sites returned together at 50 s, and all was complete 2.3 s later. The others answered all 3,560 predictions, and afterwards no site held any of the patients.

## What each change gained

Each row is one storm at 80M records with only that change switched off. The time is the leader's, from when it began to write the storm until it reported the completion, which is about 1.7 s less than a client waits.
All but the first were stopped before the benchmark's checks. With every change on, four storms took **4.4, 4.2, 4.1 and 4.4 s.**

| change | what the leader's log had shown | without it, s |
|---|---|---|
| A large federation sends a storm in one call (`site/src/accepting.rs`) | Ten calls of 5,000 went one after another. They cost three rounds and 4,000 attestations. | 9.3 (10.9 for the client) |
| At most 20 MB of versions are under way (`hub/fan_out.rs`) | Behind a round, a ledger write took 650 ms. One site signed 3 s after most others, probably for lost packets: the hub counted 419 timeouts of TCP in that run. | 4.3 |
| A keeper's next page is sealed ahead, and quick keepers get long pages (`hub/recovery/pages.rs`) | Each keeper fetched 3.4 MB, in pages of one round trip each. | 4.3 |
| The entry of a wide version takes no attestations or calls | The round would wait for 1.3 MB to be written and applied. | 4.5 |
| Attestations go in entries of 240 kB during a round | Applying them all at once stopped the turns for 460 ms. | 4.8 |
| Up to 16 parts of an entry are in flight on a wide link (`ledger/src/etcd/parts.rs`) | Four parts a round trip are 6 MB a second on any link. | 4.4 |

**Only the single call clearly shortens a storm.** Small entries of attestations may gain 0.4 s, and the other four are within the noise.
The turns exist to keep the ledger's writes quick and to lose no packets, and this run does not show that they do. Sealing ahead and the wider parts have shown no gain, so they are the first to remove.

Other changes remove work that grew with the square of the hospitals. None of them has a time of its own, except the first.

- **A request for a lease causes no step of the leader.** That took its idle thread only from 16% to 14%, since the sites' routine questions still caused steps. Letting the most frequent of those wait too gave 9%.
  Every step still looks at every hospital, and sites still ask about 0.3 questions a second each, so a smaller square remains.
- **A site names the sender keys that it has, apart from the covers.** After a change of leader in mid-storm no key was sent. By arithmetic they would have taken 60 MB.
- **The line rests only for a long version's last 20 MB.** It had stood idle for 1.7 s between two rounds. A storm in one call has only one round.
- **Each proof of a head is made once, and the next fence is found in one pass over the leases.**

At 40 hospitals none of this shows. Three alternating regional storms with 2M records, beside a build, took 1.87, 1.19 and 1.39 s before, and 1.40, 1.70 and 2.97 s after. In the last, 1.6% of the packets were late.
The leader sent 4.8 to 5.0 MB before, and 4.8 to 5.6 after. Those runs are too noisy to exclude a loss.

## Options that we did not take

| option | why not |
|---|---|
| Three short calls under way at once | Every holder would still offer several times, so a storm would cost two rounds or more. We did not time it at this size. |
| Long calls in every federation | Other requests wait a second behind such a call, and it needs about 4 Mbit/s to end in time. So calls grow from 80 hospitals on, only with a lease of 15 s or more, and are short for an hour after a failure. |
| A window of versions that follows the line's measured rate | Distant and narrow sites look like a queue. By arithmetic, the fixed 20 MB would limit a line of 10 Gbit/s to about 3. |
| A head only with a new watermark, and not with every lease | Heads are a third of one erasure's bytes. But the heads that sites have saved are how a lost ledger is noticed. |

## Wrong guesses

- We expected the idle leader to take a whole core. Earlier work had removed most of that.
- We planned for a storm that is one entry, as in `examples/storm.rs`. Only the log showed that the site cut it into ten.

## What stands between this and the floor

This is the second storm at 80M records. The first and the last row are inferred from the client's times.

| s | step |
|---|---|
| 0.6 | The site hashes and notes the ids, and sends 1.3 MB over 50 Mbit/s. The leader builds the entry. |
| 0.9 | The entry is written in 160 ms. Applying it, and making receipts and statuses, take the leader's thread 730. |
| 0.2 | The last offers arrive, and the version is written. |
| 2.1 | The round and the keepers' pages cross the line. Meanwhile the thread applies attestations for 600 ms. |
| 0.3 | The fence is written and applied. |
| 0.8 | The keepers save the completions, and the reply is made. |
| 1.2 | The site makes 19 MB of JSON on one thread, and the client reads it. |

The round alone leaves 1.7 s of the aim for all else. To reach it, the other two hubs would have to relay a third of each round, replies and pages would have to be made from snapshots beside the leader's thread,
and a client would need a way to wait for a storm without fetching 50,000 statuses. A round grows with the square of the hospitals: at 1,000 it is 1 GB, or 8 s of one line.

## Open: a new leader after many storms

The sweep is gone, and [the digests are now always current](../decisions/one-read-for-each-erasure.md). [A later run](where-the-time-goes.md#every-run) at 60M identifiers no longer shows this fault.

In both runs that killed the leader, its successor claimed the lead in about a second. In the third storm at 20M records, 400 welcomes then took 1.15 s.
In the eleventh storm within twelve minutes at 80M, **they took 20 s,** in steps of 0.8 to 4 s. The storm was complete after 33.5 s, and 14 hospitals refused 15 of 103,697 predictions, for 2.1 s at most. No answer was wrong.

We have the leader's log of that run, and no profile. By reading, the cause is `roster_digests` in `state/erasures/roster_digests.rs`. It reads a row of the database for each of the site's erasures that the sweep has yet to reach.
The sweep takes 64 erasures with each entry, so it was about 380,000 behind, or 1,200 for each site. At 30 µs a row, that fits the 40 ms that we saw for each site.
`RosterTransfer::cost` does not count those rows, and it does all that work once before the welcome does it again. We do not know why predictions were refused, since renewals went on.

A fix would sweep faster while the sweep is behind, read those rows ahead side by side, and count them in a welcome's cost without reading them. No test shows this fault yet.
