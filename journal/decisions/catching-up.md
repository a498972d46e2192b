# How does a hub catch up, when it is emptied or has fallen behind?

**The problem.** With hubs 40 ms apart, a hub fetched old entries at 1.7 MB a second, on a line that carries 125. A bulk load writes 5, so a hub that fell behind stayed behind.
At 60M identifiers an emptied hub needed 50 minutes for its archive of 5 GB, and only then began a replay of 9 minutes. All that time the federation was one fault from stopping.

**The limit** is about two minutes, for that archive and a database of 7 GB on 1 Gbit/s. The aim was four.

**The choice.** Hubs call each other directly. One sends its archive, and the receiver applies it as it arrives. A hub with no database also copies one, and uses it only if a second hub has the same state.

## The result

This is `tamsin-lab history --emptied-hub --sites 40 --batch 1000` at 55a8aa13, on an idle machine of 32 cores. Three hubs are 40 ms apart on 1 Gbit/s, and no site runs.

| identifiers; requests | runs | archive and database | an emptied hub votes again | a replay alone, three hubs at once | the old fetch, by its rate |
|---|---|---|---|---|---|
| 2M; 130,000 | 2 | 0.44 GB | **10.6 and 11.2 s** | 17.5 and 17.8 s | 2 minutes |
| 12M; 800,000 | 1 | 2.70 GB | **40.4 s** | 185 s | 12 minutes |

Of the 40.4 s, about 8 went to joining etcd, 26.4 to the transfer, and 5.2 to checking the copy. So the transfer ran at 102 MB a second, with 5% more on the line for headers.
**We have not run 60M.** By these rates it takes two and a half minutes. We did not measure how much the transfer delays writes on a real line, or the old release on this benchmark.

Each change by itself, at 12M: the direct fetch takes away the 12 minutes, and leaves the replay of 185 s. Applying entries as they arrive hides the 12 s that the archive still takes. Both are arithmetic. The copy turns the 185 s into 40.

## 1. The line between hubs

| option | why, or why not |
|---|---|
| More and larger pages through etcd | Raft carries each page to every member and syncs it there, ahead of the leader's writes. It stays as the way for hubs that cannot call each other, as with an external etcd. |
| The port for sites | Nothing has ever needed a hub to reach another there, so a firewall may forbid it. |
| **The members' peer port** | Chosen. The hub already answers there, with mutual TLS, and every federation with members has it open. A protocol name in the handshake tells the call from Raft's. |

**Plain TCP would slow every write.** It fills the queue before the narrowest link, and while one hub of three is out, each write needs the hub that is sending.
So the receiver confirms each 16 KiB, and the sender keeps under way only what the line carries in a round trip and 10 ms (`ledger/src/conversation/window.rs`).
On a made-up line of 1, 50 or 1,000 Mbit/s it uses over 90% of the rate, with a queue of at most 270, 20 and 15 ms. The sender is a follower whenever there is one.

## 2. Applying entries before the chain is whole

An entry used to count only once the hash chain led from it to a tip in etcd, which a hub knows only when it has every later entry.
Now the caller names the head that it has seen in etcd, and the other hub sends nothing unless its own archive passes through that head. That is the very proof by which the sender hands out its own entries.
The receiver compares each message's tip with its own chain. It holds back the last entry, and takes no write and no vote, until its own chain has reached etcd's head. If the history turns out to be abandoned, the hub starts afresh, as after any rollback.

We did not send the archive backwards, which would prove each entry on arrival, since a replay needs the first entry first.

## 3. Copying a database

The ledger's root covers entries and not rows, and one missing row of a roster could complete an erasure early. So a second hub must vouch for every row.

| question | choice | what lost |
|---|---|---|
| What is sent? | The files of the last save. They cost no processor time. | Rows would be smaller, but one thread would have to merge them and another to write them. |
| How do two hubs come to the same entry? | They need not. The second hub digests a save that is at least as new, and saves early if it has none. The receiver applies the entries in between to its copy. | Having two running hubs save at one agreed entry, which would have put the leader's loop under another hub's control. |
| What is the digest? | A sum of a hash of each row, with the place of its table in the state. Files and tables' numbers differ between hubs, and any threads can share a sum. | A digest that each save keeps current. It needs every replaced row's old value, which would slow each storm for the sake of a rare event. |
| When is a copy wrong? | Under 12 MB a second. A replay then keeps up with the archive, and the copy would only take its line. | |

The copy lies in a folder of its own until the digests agree, and the file that makes it count is moved last. A hub that dies while it checks a copy replays at its next start, so a bad copy cannot stop it twice.
A mismatch is logged as an error, since it shows that two hubs disagree. The tests take a row out of each table in turn, break either line at many points, and offer another history.

**The cost.** The second hub, which is the leader if there are three, reads its whole database on two threads. The sender keeps the files of one save while it sends, which can double its database on the disk.
The state must from now on be serialized alike at every hub, whenever it was saved. If that is ever broken, hubs replay, and `tests/test_emptied_hub.py` fails.

## 4. Followers in a bulk load

With no delay between the hubs, a load of 58.4M took 552 s, and both followers fell behind and needed 100 s more. One stood still for 30 s at a time, while its merging thread was busy.
A commit waits once twelve are unmerged. A leader goes on meanwhile, with more rows in memory, but a follower stops reading. And only a hub that had never caught up [merged lazily](filling-and-rebuilding-a-hub.md#how-much-should-a-replay-merge).

Now a follower's commit waits only at 48, and any hub that has been behind for two seconds merges lazily. The leader's limits are unchanged, since a storm is made of its reads.
**This is not measured,** because merges become that long only at tens of millions of identifiers.

## What stands in the way

- **A follower applies a load hardly faster than the leader does.** A replay of 60M takes about as long as the fastest load of it. So a lagging hub now gains on a load of 5 MB a second, but perhaps not on the 10 MB of hubs with no delay between them.
- **A hub that has a database replays from it,** however old that is. Deleting `data/state/` has it copy one.
- **The archive is a part of every rebuild,** and grows by up to 35 GB a year. That adds six minutes a year, unless a hub may vote before it has the old segments.
- **A release that changes the database's format** leaves nothing to copy until two hubs have replayed.
- **With an external etcd nothing has changed.**
