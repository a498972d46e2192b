# How does one bad entry not stop every hub for good?

**The problem.** A review of the design showed that `State::apply` can panic in a dozen places, and that only the leader's separate checks keep an entry from reaching one. The leader applied an entry after it was durable, or at best while it was being written.
Such an entry would end the leader, then each follower, and then every hub at every start. Nobody has found an input that does this. An entry of over 32 MiB ended its leader too.

## The options

| option | why it was or was not chosen |
|---|---|
| Apply a copy while the entry is being written, as for storms | It protects nothing, since the write may succeed first. |
| Skip an entry at which a hub has crashed | It costs nothing until it is needed. But a crash does not prove that the entry is at fault, so hubs could drop what one of them had acknowledged. Not built. |
| Apply each entry to a new copy, and write it then | The first change to a copy copies all unsaved rows of its table, and the lists of open erasures. The example `storm` times that beside the next option. We did not build it into the hub. |
| **The same with two states that take turns** | Chosen (`hub/src/foresight.rs`). Once an entry is durable, the rules get the state that has it, and the other catches up on the same thread. After a large entry or a save, a new copy is cheaper. |
| Send a large entry's parts ahead, and hold back only its commit | It would save the transfer, and not the round trip. Not built. |

An entry that cannot be applied now ends one hub, and is in no ledger. One that is too large makes its leader give up its office, and the process goes on.
If a site sends the same call again, the next leader can end as well. That stops when the site gives the call up, and a corrected release finds a sound ledger.

## What else it gains

The leader's thread no longer applies any entry. That includes the fence over several lists, which has no budget, and the 404 attestations that [took it 0.44 s](../measurements/where-the-storms-stand.md#what-stands-in-the-way).
It goes on hearing sites meanwhile, and grants leases every 250 ms by a touch. Calls still wait for that entry.

## What it costs

A storm's entries were applied while they were written, and now the two follow each other. Small entries are applied twice, and the leader keeps its unsaved rows twice.

These are three runs each, in turn, on an idle machine of 32 cores, with `tamsin-lab bench --hubs 3 --network regional --records 5M --scenarios single,storm --singles 20 --storm 50000 --rate 500`. The later commit also has the other changes to the leader.

| | ce75e29c | 9958cf60 |
|---|---|---|
| One erasure until complete, median, ms | 362, 374, 368 | 368, 363, 365 |
| A storm of 50,000 at 40 hospitals, s | 3.54, 3.53, 3.28 | 3.48, 3.54, 3.85 |
| The slowest load beside it, s | 2.07, 2.49, 2.04 | 3.03, 2.80, 2.50 |
| Loading and training 5M records, s | 10.5, 9.2, 10.5 | 9.9, 9.8, 10.0 |
| A hub's peak memory, MB | not recorded, 404, 403 | 363, 355, 374 |

Single erasures lose nothing that we could measure. The storms' medians are equal, and their means differ by 5%, which is within the spread. Loads beside a storm waited longer.
**We have not measured the national storm.** Three of its entries each lose the shorter of their write and their applying, so we expect 0.1 to 0.2 s more than its 1.9 s.

## The tests

`hub/src/foresight.rs` writes an entry that names a hospital which does not exist, and one that is too large. Neither may reach the ledger. A third test compares the two states with a replay.
