# How can the benchmark time erasures without slowing them?

## The problem

The benchmark learnt of fences and completions by looking up every open erasure again and again. The leading hub answers each lookup on the thread that
orders the ledger, after a ledger write. In a traced storm a lookup of 5,000 held that thread for 50 to 80 ms, and the benchmark noticed the completion 138 ms late.
Its samples of accuracy took another 1.6 core-seconds in mid-storm. The aim for a whole storm is 225 ms, so the instrument was too coarse for the work ahead.

## The options

| | why not |
|---|---|
| The request's own `?wait=complete` | The client never learns when the request became durable or fenced, and the check of fences needs that moment. |
| Asking again for the same patients, with `?wait` | It needs no change to the product, but each request writes the audit trail and has the leader make 5,000 statuses twice. |
| The ledger's own times | They are the product's word about itself, and leave out the reply's way back. |
| A site answers from what it is told anyway | It is told only of its own patients. |
| **`?wait` on `POST /v1/erasures/lookup`** | Chosen. The hub could already hold such a query, and any client that wants its receipt first needs the same. |

Only the last was built, so the others have no figures.

A storm now takes one wait for all its completions, and one for the fences of one patient at each hospital. Single requests share waits in groups,
since 2,500 a second would otherwise keep tens of thousands of connections open. Accuracy is sampled at the first fence, when most has been taken out of the model,
and then once a second. The price is that every erasure of a storm is given the wait of the slowest, and that `purged_ms` is counted back from the reply.

## What it gains by itself

One product (`0ba0fe5c`), on an otherwise idle 32-core EPYC with 40 sites and 3 hubs. "Old" is the benchmark of `d40d6cfb`. The old and the new ran alternately.
We planned three runs of each, and the machine's time ran out after two. A third old run, on a disturbed machine, had a storm of 887 ms.

| ms | old | new |
|---|---|---|
| Loopback, 12M records: one erasure, median | 44.7, 42.3 | 38.9, 39.1 |
| its p99 | 70, 71 | 62, 70 |
| Storm, p99 | 717, 672 | 728, 693 |
| its acknowledgement | 305, 282 | 281, 305 |
| the sites' core-seconds in it | 9.7, 9.5 | 10.1, 9.9 |
| Regional, 2M records: one erasure, median | 551, 562 | 480, 459 |
| its p99 | 951, 919 | 931, 630 |
| Storm, p99 | 2096, 2023 | 1882, 1951 |

On a second such machine, the new benchmark ran with and without `--poll`, which separates waiting from the fewer samples of accuracy:

| loopback, ms | `--poll`, one run | waiting, two runs |
|---|---|---|
| One erasure, median | 40.5 | 36.7, 38.0 |
| Storm | 700 | 646, 726 |
| its fence | 613 | 479, 493 |

So one erasure reads about 4 ms shorter on loopback and 85 ms shorter on the regional network, and a regional storm about 140 ms shorter. **None of that is a gain of the product.**

## Wrong guesses

- **We expected a loopback storm to read 100 ms shorter, and it did not move.** Nor did the sites' processor time, with one sample of accuracy instead of four.
  The trace came from a busy machine, where everything cost more. The reply about 5,000 erasures is also still on the timed path, as it is for any client.
- **We took a storm to be fenced in one step,** and at first waited for its last erasure alone. It is fenced in several, as its holders publish. The median fence was seen
  at 446 and 506 ms, but the p99 only with the completion, at 728 and 693. One witness at each hospital gives the 479 and 493 above.
