# What does one prediction cost, and what can be saved?

A site answered about 9,200 predictions for each core-second, with TLS. The target was 20,000, and the floor about 32,000.
**We reached 14,300, and so missed the target. We also missed the p99 of 20 ms in bursts, by far.**

These are alternating runs of `tamsin-lab bench --hubs 3 --scenarios bursts,serving` on an idle machine with 32 cores. No prediction was refused.

| | fa466fb8 | with the changes below |
|---|---|---|
| predictions for each core-second | 9,808; 8,660; 9,073 | 13,658; 14,771; 14,312 |
| p99 in bursts of 30,000 a second during a storm, ms | 117; 132; 116 | 98; 103; 105 |
| p99 of the generator's own delay, which that includes | 37; 45; 20 | 13; 22; 31 |

## Where the time went

In a profile of the serving threads, parsing took 24%, the kernel 22%, features 11%, and allocation 7%. To our surprise, warnings took about 4%:
the benchmark sends the last day of a stay, which raises `missing_history`, and the rows were then searched for each of 81 possible doubts.

## Each change by itself

These are microseconds for a stay of 24 hours, each the best of 60 passes over 128 stays. The machine was busy, so compare only within one column.

| parser | run 1 | run 2 | run 3 |
|---|---|---|---|
| `serde_json` visitors, with a linear search for each column | 16.9 | 36.3 | 29.7 |
| the same, with the search written out name by name | 13.6 | 30.4 | 23.7 |
| `jiter`, without any checks of ours | 13.6 | 15.2 | 12.8 |
| **a cursor that hands unusual tokens to `serde_json`** | 5.2 | 11.0 | 8.8 |

We would have preferred `jiter`, which is a library. But it limits the depth and the length of values that we must pass over, and has
its own positions for mistakes, so bodies and messages would have changed. The cursor reads only punctuation, plain keys and decimals of up to 15 digits.
The earlier parser is now the reference of a property test. The two agreed on every beginning of 20,000 bodies, and on seven million damaged ones.

| features of the last hour | run 1 | run 2 | run 3 |
|---|---|---|---|
| one signal at a time | 14.8 | 14.6 | 12.4 |
| all signals in vector steps | 11.5 | 11.0 | 8.2 |
| and aligned arrays, with a table of the inputs' places | 8.5 | | |
| and `select_unpredictable` in place of `if` | | 6.8 | 5.4 |

Our wrong guess was that loops without visible branches would be enough. The compiler turned three of their stores into scatter instructions, which took over a third of the loop.
For every hour of a stay, as in training, the time fell from 30.3 to 16.0 and from 27.3 to 13.1. Loading 12M records went only from 9.0–9.4 s to 9.0–9.2 s.
A test pins the inputs' bits to those of 6881317d.

Four smaller changes were **not timed alone**:

- Warnings look only for the doubts that some row has, and screening first counts a row's impossible values without branches.
- A guarded route has one layer of middleware instead of three, since each layer clones all those within it.
- Waiting for a body sets one timer instead of two.
- A connection that wakes itself is polled again on its thread (`api/src/repoll.rs`). Tokio would otherwise rouse a second thread.

Thin LTO took 12,710, 14,257 and 14,209 to 13,433, 16,971 and 16,649, with three small sites. We left the release profile alone, because we did not
measure what it adds to the first build on a small machine. To have that gain, build with `CARGO_PROFILE_RELEASE_LTO=thin`.

## What stands between this and the floor

Of the remaining 70 µs, a quarter is the kernel's, and about a third is parsing, features and the model. The rest is spread over TLS, hyper, tokio, axum, copying
and allocation. Nginx needs 19 µs for all but the model's part. The next step would be a path for `/v1/predict` that bypasses the router and its allocations.

Cheaper predictions hardly helped the bursts. At 3,000 a second, the same storm leaves a p99 of 9 to 14 ms. A storm and a burst together ask for most of the machine,
which 40 sites share with the generator, and the generator alone is late by up to 31 ms. We guessed that subtraction ran at full priority, but a storm's jobs already have a niceness of 10.
Our next suspect is the generator's five to ten connections to each small site, behind which requests queue after any stall. We have not tested that.
