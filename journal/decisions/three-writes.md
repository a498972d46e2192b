# How can an erasure wait for only three writes?

**Problem.** With 40 ms between any two nodes, one erasure needs seven round trips, or 280 ms. It took about 550. The architecture page said that it waits for three ledger writes, and we counted six to twelve.

**How we knew.** We had the leader print each message and write with its time, at 40 sites, 3 hubs and 2M records, under predictions and ten new stays a second.

- The leading hub is beside etcd's leader, so a small write takes one round trip: 43 to 52 ms.
- The ledger is almost never idle. Each new stay makes two entries, and twenty entries a second fill nine tenths of the time.
- So writes follow each other every 45 ms. An erasure's offer comes 52 to 76 ms after its `Erase`, and the last cosignature 70 to 110 ms after its `Publish`. Each just misses one write and waits for the end of the next.
- A patient's second holder missed the first one's version in the same way.

Our first guess was that touches were the main cost. Under arriving records nearly all the writes in the way were enrolments and confirmations.

## Options

| option | what it removes | verdict |
|---|---|---|
| **Hold other work back** while an erasure's offers or cosignatures are on their way | the waits before `Publish` and `Fence` | chosen: `hub/gathering.rs` |
| **Begin an entry beside a touch** | the wait of any entry behind a heartbeat or a question | chosen: `hub/leader/side_touch.rs` |
| Begin a touch beside an entry | half a write of a question's wait | not built. Raft orders the touch behind the entry anyway, and no erasure waits for it |
| Several entries in flight | the wait before `Erase` too, half a write on average, and the cost to loads | not built. It needs a speculative state, and etcd does not keep the order of two requests |

The hold lasts for three times the last write, and 120 ms at most. A lone hub writes in a millisecond, so it holds almost nothing back. A new request for an erasure never waits for the hold.
A call also waits a sixteenth of a write for those that were sent with it. A request's deposit follows it within a millisecond, and now shares its entry.

A side touch is safe for the same reason as a touch beside a slow entry: if it succeeds, it came before the entry. The one thing that the entry may have got wrong is a lapse, so that lease is not granted.
A touch that fails may have lost to the leader's own entry, so it decides nothing, and its questions wait for the next write.

Three smaller changes came from the same traces.

- **The trail's follower no longer holds the lock on the deposits** while it asks the ledger a question. A request's own line in the trail wakes the follower, so the request's deposit could wait two round trips for it.
- **A large entry's last parts go with the swap of the head.** Parts went one, then two, then three at a time, and the swap came after them. The first part is still a probe, unless another was quick in the last two seconds.
  A storm's `Erase` of 175 kB took 213 ms to write before, and 113 after, in one trace each.
- **A storm's pages go to five of seven keepers first.** That takes two sevenths of 1.3 MB of pages off the leader's link while the storm lasts. Four would save more, but one slow keeper would then delay every reply.

## What each change gained

These are single runs of 40 erasures on the regional network, in ms. The machine was overloaded, at a load of 250 to 350, and 1 to 5% of the packets were late. So the differences say more than the times, and one of 15 ms is noise.

| | median | p99 | a load's median wait |
|---|---|---|---|
| before (137ba490) | 569 | 1,313 | 402 |
| with the hold, side touches and the deposits' lock | 425 | 1,033 | 423 |
| *at a later commit, three federations side by side:* | | | |
| every change | 450 | 571 | 452 |
| without the hold | 505 | 615 | 414 |
| without side touches | 437 | 525 | 439 |

The hold gains about 55 ms, and **costs a load about 40**. Side touches gain nothing that we can measure under arriving records. They are for a quiet federation, where heartbeats alone would fill over a quarter of the time, and we have not measured one.
The deposits' lock has no figure of its own. Nor do the two changes for storms have one from end to end: a storm took 3.0 s with them and 2.4 s without, once each, and in the first the starved holders were still making their offers after 2.4 s.
A run at a load of 420, in which single small writes took up to 500 ms, had medians of 1,410 with the changes and 578 without.
At a load of 210, the loopback median was 315, and loads waited up to 26 s while 2,500 erasures arrived a second. All this needs repeating on a quiet machine, and on the loopback.

## What gained nothing

**Syncing a file and its spare together.** A keeper syncs four files for a page, one after another. A test program synced two files in turn, or on two threads, 100 times each on the busy machine. The medians are in ms.

| | in turn | together |
|---|---|---|
| overwriting | 0.76, and 4.17 on a busier disk | 0.71 and 4.10 |
| appending | 0.90 and 4.24 | 0.82 and 4.24 |

So we left the files as they are. The head must be durable before the page that names it, and each spare is what lets a site with a bad block keep its word. Riding saves syncs instead: each write less is three fewer in etcd, and up to fourteen at the keepers.

**Putting off other hospitals' refreshes** while an erasure is on its way. They lengthen its version, and often add one to its fence. Held back for up to 500 ms, they went out just after the fence and slowed the next write instead. The median was 442 either way, so we took that out again.

**Socket options against slow start.** We sent 120 kB, a storm's request, after ten seconds in which the link carried only a small message every 200 ms, as a site's link does. The floor is 60 ms.

| sent earlier on that connection | BBR | Reno |
|---|---|---|
| nothing | 147 | 167 |
| 65 kB | 96 | |
| 130 kB | 69 | |
| 520 kB | 61 | 61 |

We had guessed that an idle link forgets its window. It does not, presumably because the requests for leases keep it from being idle. Only a connection that has never carried much is slow, by 85 ms and once.
No option that an unprivileged process can set changes the first window. Padding each new connection would, but it would cost 5 MB just when a new leader's link is busiest.

## What stands between this and the floor

- `Erase` still waits for the entry in flight, 20 ms on average.
- The last of 40 cosignatures comes 30 to 40 ms later than a round trip. The version takes 11 to 28 ms to leave the leader's link, and 40 sites then combine it on one machine.
- The holder needs 10 to 20 ms to subtract and solve.
- A load needs two writes and two rounds of the keepers, or 240 ms. Each write waits for the one in flight or for an erasure's next step, and each page for the keeper's previous one. Several entries in flight would help loads more than erasures.
- In a storm, the leader's writes share its link with all that it sends to the sites, so a small one takes up to 160 ms.
