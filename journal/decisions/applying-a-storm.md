# Applying a storm beside its writes

**The problem.** At 400 hospitals the leader's thread spent 1.04 s of each storm of 50,000 on applying its entries. The holders got their orders 0.25 to 0.38 s after the write, or up to 1.6 s when rows came from the disk.
Five or six entries of attestations then held the thread for 0.06 to 0.14 s each, and the fence for 0.1 to 0.2 s. [The timeline](../measurements/ten-storms-in-a-row.md) shows that.

**The limit.** No order may leave before its entry is durable, but nothing else has to follow the write. Making 65,000 receipts on eight threads takes about 10 ms, so that is the limit for the orders.
The whole storm changes about 15 MB of state, which is 20 ms of copying. Its 50,000 reads of holders take 0.12 s on eight threads at 60M identifiers.

## The profile

`crates/hub-rules/examples/storm.rs` drives the rules alone. The profile of applying was flat, and nearly all of it was waiting for the memory.

- Each of 65,000 holders had a row in three B-trees, an allocation for its seal, and then a row in a fourth. Each erasure had a row in five more.
- With a database, the test whether a patient has links took a fifth of the time. It was a binary search of half a million rows, made three times for each erasure on one thread.

## What we chose

| option | why it was or was not chosen |
|---|---|
| **Apply a large entry to a clone while it is being written** | Chosen. The rules see the clone only once the entry is durable, so no rule changes and nothing can be told too early. It hides the attestations and the fence as well as the requests. |
| Send the orders from the rows that were read ahead, before applying | Not built. An order needs the signed head, and so the applied entry. It would also have been a second way to find the holders, which must agree with the first. |
| Apply to a clone *before* the write, so that a bad entry never enters the ledger | Not built. The write would wait for the applying again. |
| **One list of debts in place of five tables** | Chosen. It helps followers and replays too, which a clone does not. |
| Another allocator | Not tried again. [mimalloc doubled a node's memory](reading-records.md), and a site's limits on memory ask glibc what it has free. We removed allocations instead. |
| One step for a whole class of erasures | Not built. Every field of an erasure would have to be part of its class. |

**The clone** is used for 4,096 steps or more, unless sixteen times as many erasures are open (`state/src/across/read_ahead.rs`). It costs the leader's thread under a millisecond. The other thread copies what it changes, and a third frees the old state.
No save of the database begins or ends meanwhile, since the clone would lack it. That also keeps the rows that were read ahead, which a save used to drop just before they were needed.
If applying outlasts the write, the heartbeat goes on for as long as that thread works.

**The debts** lie in the order of their erasures, so that finding one takes no search (`state/src/erasures/debts.rs`). The erasures that a site has held or asked for share rows of 4,096. By our count a storm now saves about 120,000 rows, where it saved 290,000.

**The holders' rows** are read from the moment that the leader begins to make the entry, and not from its write. The entry's hashes and the two tables of all patients change on threads of their own, beside the other steps.

**A page of a site's trail** now has 5,000 of that site's erasures, and not its share of 5,000. So a storm brings 400 such questions, and not 4,000.

## What each change gains

    cargo run --release -p tamsin-hub-rules --example storm 400 300000 50000 5

These are milliseconds of one thread's own clock **on a busy machine,** where a miss of the cache costs more than on an idle one. The two sides of each row ran at the same time, and each is the median of five storms. The changes up to 7de1a68c were also [timed on an idle machine](../measurements/what-the-work-on-storms-gained.md#each-line-of-work-by-itself).

| change | commit | figure | before | after |
|---|---|---|---|---|
| The list of debts, shared rows, and steps in runs | fc1814cb | until the holders are told | 251 | 181 |
| | | the attestations | 366 | 277 |
| That, the clone, and debts without their seals | 2c9a1269, 7de1a68c | until the holders are told | 246 | 15, and 170 beside the write |
| | | the attestations | 455 | 135, and 132 beside |
| An attestation's debts found side by side | 89aaee83 | the attestations | 153, 167 | 101, 87 |
| The hashes and the two large tables beside the other steps | 540f8fc8 | applying the requests, beside the write | 137 | 74 |
| **All, with that day's other changes to the rules** | dbdcff31 to 540f8fc8 | until the holders are told | 247 | 7 |
| | | the leader's thread for the whole storm | 1,086 | 325 |

At 400 hospitals and 60M identifiers, with the changes up to 7de1a68c, the orders left 0.04 s after the write had ended, against 0.22 s before. But that write took 0.30 s and not 0.20, since it waited for the clone's reads.
Reading the holders from the start of the entry (58abd732) is meant for that. **Its gain is not measured,** because the example has no database.

The state is the same as before. `crates/state/tests/storms.rs` pins every status, roster and trail of a history of storms to what the earlier code gave. At 7de1a68c the simulator printed the same transcript as at dbdcff31 for each of 500 seeds.

## What failed, and our wrong guesses

- **We expected the list of debts to halve the work, and it took off a quarter** (fc1814cb). A debt had its seal in it, and so took over 100 bytes. Each search was gone, but each look still missed the cache four times.
  Only the seal's fingerprint is ever needed, so a debt now has that (7de1a68c). The debts of an attestation are also found in short loops, in which the processor waits for many at once.
- **The first clone cost the leader's thread 4 ms an entry** (2c9a1269), because it copied the lists of open erasures. They are shared now until the other thread changes them.
- Counting the unsaved rows used to hand each changed row of a list to its table, so the next entry copied them all again. That now happens only at a save.

## What still stands in the way

1. **The reads.** At 60M identifiers a storm's rows cost 1.4 core-seconds. They are hidden only as far as making and writing the entry take as long. A follower reads nothing ahead, and needs 0.5 to 0.8 s for that entry, which matters when the leader dies.
2. **The step after the write** takes 70 ms, of which the orders wait for 7. The rest seals the keepers' copies and makes the reply's statuses.
3. **An idle step of the rules takes 0.1 ms at 400 hospitals,** and nearly half of that plans a version. At fifty steps a second that is a sixtieth of the 0.3 cores that an idle leader takes.
   We suppose that the rest carries 2,000 requests for leases a second and their grants, but did not profile that.
4. **Nothing in these tables was seen to grow from storm to storm.** [What grew](../measurements/ten-storms-in-a-row.md) was the queue of the sites' questions about their trails.
