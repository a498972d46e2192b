# How does one bad entry not stop every hub for good?

**The problem.** A review of the design showed that `State::apply` can panic in a dozen places, and that only the leader's separate checks keep an entry from reaching one. The leader applied an entry after it was durable, or at best while it was being written.
Such an entry would end the leader, then each follower, and then every hub at every start. Nobody has found an input that does this. An entry of over 32 MiB ended its leader too.

## The options

| option | why it was or was not chosen |
|---|---|
| Apply a copy while the entry is being written, as for storms | It protects nothing, since the write may succeed first. |
| Skip an entry at which a hub has crashed | It costs nothing until it is needed. But a crash does not prove that the entry is at fault, so hubs could drop what one of them had acknowledged. Not built. |
| Apply each entry to a new copy, and write it then | The first change to a copy copies all unsaved rows of its table, and the lists of open erasures. NAIVE |
| **The same with two states that take turns** | Chosen (`hub/src/foresight.rs`). Once an entry is durable, the rules get the state that has it, and the other catches up on the same thread. After a large entry or a save, a new copy is cheaper. |
| Send a large entry's parts ahead, and hold back only its commit | It would save the transfer, and not the round trip. Not built. |

An entry that cannot be applied now ends one hub, and is in no ledger. One that is too large makes its leader give up its office, and the process goes on.
If a site sends the same call again, the next leader can end as well. That stops when the site gives the call up, and a corrected release finds a sound ledger.

## What else it gains

The leader's thread no longer applies any entry. That includes the fence over several lists, which has no budget, and the 404 attestations that [took it 0.44 s](../measurements/where-the-storms-stand.md#what-stands-in-the-way).
It goes on hearing sites meanwhile, and grants leases every 250 ms by a touch. Calls still wait for that entry.

## What it costs

A storm's entries were applied while they were written, and now the two follow each other. Small entries are applied twice, and the leader keeps its unsaved rows twice.

COSTS

## The tests

`hub/src/foresight.rs` writes an entry that names a hospital which does not exist, and one that is too large. Neither may reach the ledger. A third test compares the two states with a replay.
