# What must the site that takes a list do before its call leaves, and before its 202?

**The problem.** At 400 hospitals, the leader had a storm's call only after 0.53 to 0.72 s. The 202 came up to 2.4 s after the site knew of the acceptance, and in an outside test up to 5 s after the list was complete.
The client's wait could begin only then, and took 0.7 s on a list that was done. A timeline of five storms in a row, at dbdcff31, showed four causes.

1. **The 202 waited for the trail's deposit,** which went in two or three pieces. Each waited in the leader's queue, for a write, and then for the piece before it.
   Any piece that took over 1.5 s, however short it was, made the next list begin with small pieces. So a slow storm made the next one slower.
2. **A piece of 132 or 523 kB was ahead of the call** on the asker's 50 Mbit/s.
3. **The site went through its scratch files four times before the call,** and filled two tables. Their filters had a fixed size, and let four absent keys in ten through at a million rows. So each list took longer than the last.
4. **The wait sent the 0.8 MB of ids a third time,** ahead of the asker's signature and of its answers as a keeper.

**The limit.** The site must hash 50,000 ids, which is about 10 ms, and sync 0.8 MB, which is about as much. The call then takes 0.13 s of the line. The 202 needs no more than the keepers' copies of the requests, and one more write beside them.

## What each change gains

| change | commit | before | after |
|---|---|---|---|
| The call goes first, and the deposit is one piece. | dbe7d756, 2b14ee04 | 132 or 523 kB ahead of the call, which is 21 or 84 ms; two to seven writes in a row | nothing ahead; one write |
| Each scratch file has its own filter, and merges copy no row. | 0da090b9 | four absent keys in ten are read at a million rows | two in a hundred, at any size |
| One read before the call, and the index after it. | 840aea83 | four passes, and two tables filled | one pass |
| A lookup of the link's last list has no ids. | da3f741a | 800 kB, or 0.13 s | under 20 bytes |
| Followers share their looks, and count distinct statuses. | 2ddbdbc8 | one lookup for each follower | two for a thousand |

Together, the two changes to the tables cut the time from the client's first byte to the call. Over twenty lists on a busy machine, it grew from about 0.18 to 0.36 s before, and from 0.06 to 0.14 s after.
At 400 hospitals, with the changes to the leader too, the call left after 0.17 to 0.28 s where it had taken 0.32 to 0.46. Of that, 0.1 s is the client's upload. The 202 came after 1.2 to 1.4 s, and no longer held the completion up.

## The deposit

| option | verdict |
|---|---|
| Put the line without its ids in the call, and let the ledger's own event supply them. | We had [planned that](a-list-is-one-object.md#what-is-not-done-the-ids-still-go-to-the-hubs-twice), and did not build it. It needs a new stored event and a second way back from it. A call can also be refused or taken in part, and its line must be deposited all the same. |
| Send all pieces at once. | Each names the entry of the one before, and an entry has one deposit of a site. |
| **One piece of up to 1 MiB, behind the call.** | Chosen. It crosses the line while the leader builds and writes the storm's entry, when that line is idle. Nothing stored changes. |

A batch with a request now begins with large pieces, since a call of the same length has just crossed the link. Such a piece has as much time as that call. If it fails, the batch is cut small, once.
Only a piece of 128 KiB or more says anything about the link (`api/src/piece_sizes.rs`).

**The cost.** On a narrow link, the first long list after a start holds other calls up for twice as long as before, since its line is not cut small. An emptied site may have to fetch a piece of 1 MiB, and has twenty minutes for it.

**A wrong guess.** We thought it enough to begin the deposit after the call. But the task that follows the ledger deposits too, and it won the race in two lists of twenty. A request now keeps long pieces off the line until its call is made, for half a second at most.

## The lookup

| option | verdict |
|---|---|
| Wait for one erasure of the list, and then look at all. | The ids would cross the line after the completion, where every millisecond counts. |
| Keep the list's state in the ledger. | A second truth, which could be ahead of the erasures after a lost ledger. |
| Let the leader keep lists by their hash. | It needs a reply for a list that is forgotten, and a bound across all sites. |
| **Both ends of a link keep its last long list.** | Chosen (`node/src/wire/last_list.rs`). They see the same messages in the same order, so there is no miss. The rules get the same lookup as before, and so a list is still counted afresh. |

It costs a hub up to 0.8 MB for each link that has lately carried a long list. A client that alternates between two lists sends their ids as before.

## The site's tables

The last long request stays as a sorted list beside the index, and every reader consults both. Another thread puts it in the index once the call has left, and swaps the result in if nothing has changed meanwhile.
A case no longer has a row for each identifier, and names the lists that the register keeps anyway. So a search of a case reads every distinct list that was sent under it. That is slower for a job that sends a slightly longer list under one reference each night.

A filter takes 1.3 bytes of memory for each row of a table, where it took 256 KiB in all. At four million requests that is about 5 MB for each of two tables.

## What is left

- **The call took 0.24 to 0.27 s to reach the leader, where the line needs 0.15.** We did not find why. [An idle link keeps its window](three-writes.md), so slow start explains only a new link's 0.41 s.
- The deposit is a write of 0.11 s between the storm's entry and its version. It falls mostly in the time that the holders need anyway.
- The site makes 50,000 statuses from the acceptance, which took 87 ms of a virtual machine. That delays the 202 and not the erasure.
- The asker's trail is compared with the ledger in ten pages of 80 kB for each storm. That took the leader 39 ms. It is how a lost line of the trail shows, so we left it.
- The leader still makes a status for each erasure when it answers a wait. It does so on other threads, while the keepers save the completions.
