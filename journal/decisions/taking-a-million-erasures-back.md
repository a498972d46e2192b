# Why does a lost ledger take so long to come back?

**The problem.** At 400 hospitals, a ledger that was lost after 1.15M erasures cost ten minutes of predictions and eighteen of requests. The leader's thread was busy throughout. The status showed no progress, and requests were told that no quorum of hubs had answered.
The aim is two and three minutes. The limit is far lower: a keeper gives back about 60 MB, which takes 10 s at 50 Mbit/s.

## Where the time went

We lost a ledger of 200,000 erasures at eight sites, with `perf` on the hub. It spent 117 µs of processor time for each erasure until predictions returned, and 215 until it was idle.

| share | what | why |
|---|---|---|
| 34% | sealing the recovered history for the keepers | Each erasure was copied again for the new era, and with each step that it took again. A new request waited behind all that. |
| 24% | applying what came back | |
| 17% | judging what came back | |
| of all those, 17% | finding the holders of a returned completion | The search had no end. So the database read 17 rows for it, and could not remember the answer, although it is asked several times for each erasure. |

**We expected something quadratic, and found one thing that is:** each receipt's sender was looked for among all the hospitals. Eight sites hide that, and 400 make it a scan of 400 keys for each of about ten receipts an erasure.
The rest is linear, but gets several times dearer once a table outgrows the 131,072 rows that stay in memory.

## What we changed

- The senders are sorted once for each call. A batch of copies proves itself, so its receipts no longer get a tag only to have that checked.
- The searches for one erasure's rows end with its rows. Those rows are read side by side, before a call is judged, before erasures are assigned, and before they complete.
- What a call brings back is judged on eight threads.
- The new era [restates the erasures in batches](../bugs/new_leader_refuses_requests_while_it_copies_open_erasures.md), behind new requests, and leaves out those that have completed meanwhile.
- A ledger that was restored from a backup added an erasure to the keepers' history for each thing that came back of it. It now adds it once.
- A site gives back one batch, or 128 kB of them, in a call. It used to give a whole page, which could have 60,000 erasures. Copies that another keeper has given already use none of the step's budget.
- A long backlog is sealed 16,384 changes at a time, and not 50,000.
- Every five seconds the leader tells the sites how many erasures are back and how many hospitals it awaits, and their status shows that.
- A request that runs out of time while leases are being granted is told that the leader or the link was too busy.

## What it gains

With all but the judging on eight threads, the same run took the hub 21 core-seconds until predictions returned, against 23, and 31 until it was idle, against 43. Each is one run, and the later was on a far busier machine.
**That is much less than we had hoped.** At this size most rows are still in memory, so the time goes to searches that miss the processor's cache, and judging them was 22% of it. The scans and the senders should count for more at the full size.

`scripts/where-time-goes/lost_ledger.py` times a lost ledger on real processes, and checks every list afterwards. The changes have not been timed at 400 hospitals and a million erasures, so the aim is not shown to be met.

## What still stands in the way

`cargo run --release -p tamsin-hub-rules --example recovery 400 4` drives the rules alone, with 200,000 erasures and all tables in memory. These are the leader's thread's own milliseconds, on a machine so busy that they are probably high.

| phase | ms | longest step |
|---|---|---|
| take back the receipts and copies | 7,274 | 90 |
| take back the rosters, and assign the erasures | 2,086 | 363 |
| welcome the sites, and seal the history | 956 | 89 |
| attest and complete | 2,833 | 708 |

- **Each erasure comes back three times:** accepted, purged and complete. Each is written, which makes 335 bytes of entries. If a keeper gave its newest copies first, the older ones would only be looked up.
  We did not dare that. Removed hospitals' rosters, long requests of links, and a ledger that is not halted all count on the order.
- **Steps are still over 100 ms** when erasures are assigned and when they complete. Each of those takes 16,384 at a time. Shorter steps would add a ledger write for each, and during the halt nothing waits for them.
- The tables of what has come back are keyed by pseudonym, so every lookup is a read of its own. Keyed by the erasure's place, the later phases would read them in order.
