# What must the leader's thread do for a storm?

**The problem.** In a traced storm of 5,000 erasures, the leader's one thread was busy for 687 of 1,121 ms. It told no holder until it had
made every receipt, status and copy, and over half of its time went on searching `state/paged.rs`. On a link of 50 Mbit/s it also sent
3 MB of copies, receipts and statuses, which differ in little but their pseudonyms.

**How it was measured.** The machine's load was between 100 and 1,000, so wall times said nothing. `crates/protocol/examples/storm.rs` drives the rules alone and reads
the thread's own clock. Even that varied by 1.4 times with the neighbours' use of the caches, so the table has the best and the worst of three alternating runs.

    cargo run --release --example storm 40 250000 5000 5

## Processor time

Each row includes those above it, but for the one that was dropped. The last column is from the best runs.

| change | whole storm, ms | what it gained by itself |
|---|---|---|
| Before | 330 to 457 | |
| Compare pseudonyms as one number (dropped) | 330 to 439 | Nothing. We had guessed that the comparisons were slow, but the time went on waiting for memory. |
| Keep an assigned erasure's holders in a table keyed by its index | 199 to 251 | Attestations went from 69 to 22 ms, and completion from 96 to 43. |
| Find an erasure once for each status, receipt and copy (`Located`) | 138 to 245 | A lookup went from 13 to 8 ms, and completion from 43 to 23. Part of this is noise: steps that it does not touch were a tenth faster too. |
| A paged list in place of `imbl::Vector`, and a map's last page first | 131 to 167 | Completion went from 23 to 19 ms in the best runs, and from 41 to 26 in the worst. |
| List each site's erasures for its audit trail | | All 40 trails went from 26 to 1.6 ms. It costs 4 bytes for each holder and asker of an erased patient. |
| No search for an identifier without links, hash maps in the entry's builder, and a root without a stored tree | 98 to 134 | Building the entry went from 12 to 6 ms. Applying it gained nothing that we could measure. |
| Zstandard, lists of statuses, and sending before replies are made | 90 to 124 | Holders hear after 30 ms instead of 50. |
| Free a storm's rows in the table of all patients later, 64 erasures with each entry | 79 to 124 | Holders hear after 21 ms instead of 30. The work is moved, and not saved. |
| Write a name's digits without allocating | | Not measured. |

The example's ledger kept the same root through the first five changes that stayed. Other work then changed what a version holds.
In real processes, `perf` counted 224 ms on the leader's thread in one storm, with tracing and some sixty ledger writes. It had been 595 to 814.

For 50,000 erasures at 400 hospitals, one run went from 6.0 s to 1.9 s. The trails had grown with hospitals times erasures, and went from 1,684 ms to 15.

## Bytes from the leader

| | before, kB | after, kB | how |
|---|---|---|---|
| The reply's statuses | 232 | 55 before compression | A `StatusList` has each distinct status once, and no pseudonym or mark. |
| Confirmations of attestations | 126 | 1 | They name the attestation's root. |
| Receipts for holders and for the asker | 683 | about 380, from 30 bytes each | The link's task compresses them. A pseudonym and a tag take 28 bytes. |
| The `Erase` entry, for each other hub | about 160, from its fields | 81 | Entries of 32 kB or more are compressed. |
| Copies for seven keepers | 1,636 | 1,470 | Zstandard's level 1 replaces DEFLATE's level 4. |

A layout by columns for each kind of message would have needed four codecs, and could save two bytes a receipt at most. Zstandard was linked already, for Parquet.
Sites compress nothing, so that a hub's bounds on what it reads stay as they were.

## What runs beside the thread?

The plan was to make every reply and page from a snapshot. But a snapshot takes 0.5 ms for 250,000 patients and 2 to 4 ms for a million, and so would take
a tenth of a second or more for 60 million. A storm's page takes 4 to 7 ms, and its receipts and reply 11 to 19.

- Pages and the acknowledgement stay on the thread, in the order of their urgency. The driver sends each part as soon as it is made (`Hub::written_with`). The reply is made while the keepers save, for which it must wait anyway.
- A long lookup or preview goes to another thread if the snapshot costs less than about a quarter of it (`hub/src/readers.rs`). For 5,000 of 250,000 patients, the thread then spends 0.6 ms instead of 5 to 9.

Once the tables are in a database whose snapshots cost nothing, that condition can go, and pages can follow.

## What stands between this and the floor

No whole storm was timed on a quiet machine with these changes alone, and none on the regional network. The trace below was taken under a load of several hundred, with 3M records,
and before other work began to ride on an erasure's writes. It shows the order of the waits, and not their lengths.

- **Applying `Erase` takes 21 to 30 ms,** and building it 7 to 11, where the floor allows 15 for all of the hub's work. The largest part is one search of the table of all patients for each request, at 8 to 10 ms.
  It could run while the entry is being written. Fetching a page's keys all at once, in place of a binary search, was written but not measured.
- **The acknowledgement waits for the trail's deposit,** a second entry of 81 kB. In the one usable trace, the leader had the keepers' word at 351 ms and confirmed the deposit at 459.
- **Completion waits for the slowest holder.** In that trace, offers arrived from 399 to 2,476 ms, and the last fence was written at 2,620.
- **Copies are most of the leader's bytes,** because each keeper gets every pseudonym twice: with the request and with the completion.
