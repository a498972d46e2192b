# What did the second round of fixes cost a storm?

The fixes after 03f0422 put work on the path of every erasure: a label file before each contribution, receipts for completions,
remainders in statuses, the audit trail's follower, and the screening of predictions. We meant to look for a cause if a median wait,
or the predictions' p99, became more than 15% worse.

A storm takes 2 to 12% longer, and one with linked identifiers 11 to 19%. The linked storm's acknowledgement comes 60 to 77 ms later,
and **that is not yet explained or cured**. No run refused a prediction, failed one, or broke a promise.

Each table is alternating runs of release builds, in order, on a 32-core AMD EPYC VM that ran nothing else: 40 hospitals, 3 hubs,
12M records, the default learner, storms of 5,000. The two tables come from different VMs, so compare only within a table.

    tamsin-lab bench --hubs 3 --scenarios single,storm
    tamsin-lab bench --hubs 3 --scenarios storm --linked 0.3

## First measurement

The candidate is "Account for every file in a site's data folder and mirror in an audit". In its fourth run the VM's cores waited
26 s for their host, against under 1 s in the others. The run is counted. Without it, the linked storm's p99 is 12% worse.

| | 03f0422 | with the fixes | medians |
|---|---|---|---|
| one erasure, p50, ms | 34, 35, 34, 34 | 35, 36, 40, 48 | +9% |
| its p99 | 50, 61, 57, 57 | 58, 61, 54, 69 | +5% |
| its acknowledgement, p99 | 16, 16, 14, 19 | 18, 17, 16, 18 | +9% |
| prediction p99 beside it | 4.2, 5.3, 4.6, 4.6 | 3.9, 4.4, 4.5, 5.5 | -3% |
| storm, p50, ms | 507, 561, 452, 548 | 548, 594, 596, 591 | +12% |
| its p99 | 507, 561, 534, 548 | 548, 594, 596, 679 | +10% |
| its acknowledgement | 125, 140, 97, 93 | 132, 127, 113, 188 | **+17%** |
| prediction p99 in it | 19.4, 11.7, 9.0, 19.1 | 13.4, 32.6, 21.2, 11.8 | +12% |
| sites' processor time in it, s | 7.8, 7.1, 6.9, 7.1 | 7.2, 7.7, 8.1, 8.8 | +12% |
| hubs' | 1.01, 0.79, 0.94, 0.85 | 0.85, 0.95, 1.05, 1.19 | +12% |
| linked storm, p50, ms | 621, 669, 664, 690 | 746, 692, 730, 925 | +11% |
| its p99 | 621, 669, 664, 690 | 746, 692, 838, 996 | **+19%** |
| its acknowledgement | 168, 178, 179, 150 | 238, 218, 229, 311 | **+35%** |
| prediction p99 in it | 11.4, 11.2, 10.2, 8.6 | 11.2, 9.5, 11.5, 10.2 | 0% |
| sites' processor time in it, s | 7.9, 7.8, 8.2, 8.2 | 8.4, 8.4, 9.3, 10.5 | +10% |
| hubs' | 1.28, 1.16, 1.22, 1.28 | 1.44, 1.26, 1.73, 1.69 | **+25%** |
| load until settled, s | 9.0, 8.4, 8.2, 8.1 | 8.3, 8.5, 8.9, 9.9 | +5% |
| with links | 8.6, 9.3, 9.1, 9.0 | 9.2, 9.1, 9.8, 11.9 | +5% |
| median site's memory, MB | 129, 129, 133, 132 | 131, 132, 136, 131 | +1% |
| hub's memory, MB | 318, 310, 308, 306 | 312, 297, 322, 306 | 0% |
| with links | 330, 336, 327, 325 | 355, 338, 338, 348 | +4% |

## Looking for the cause

The linked storm's p99 was over the line, and its acknowledgement was later in every run. An acknowledgement and each look-up
build a status for every erasure, on the leader's one thread. We profiled the hub in a smaller linked storm (8 hospitals, 1.5M records, a debug
build, an overloaded machine, so shares only). Statuses took 43% of its samples. Finding remainders, which is new, was 16 of those 43,
and counting the links that a call will touch took another 10%. That storm lasted 27 s, so the profile overstates look-ups.

Both searched the map of links about three times for each linked identifier. They now search it about once, and give the same answers.

## Second measurement

The candidate is "Search the links once for each identifier when a status follows them". It also has thirteen later commits, among
them "Hold members to their promises for every input, and across all predictions".

| | 03f0422 | with the fixes and that change | medians |
|---|---|---|---|
| one erasure, p50, ms | 35, 32, 37, 35, 37 | 35, 38, 38, 36, 40 | +10% |
| its p99 | 56, 58, 55, 55, 70 | 53, 68, 57, 61, 56 | +2% |
| its acknowledgement, p99 | 19, 14, 16, 19, 20 | 16, 15, 17, 17, 16 | -14% |
| prediction p99 beside it | 4.5, 3.9, 4.4, 4.3, 4.7 | 4.2, 4.5, 4.6, 4.2, 4.4 | -1% |
| storm, p50, ms | 547, 473, 547, 493, 531 | 467, 614, 598, 540, 560 | +5% |
| its p99 | 547, 540, 547, 570, 531 | 546, 614, 598, 540, 560 | +2% |
| its acknowledgement | 146, 95, 112, 114, 145 | 97, 147, 143, 127, 128 | +12% |
| prediction p99 in it | 8.0, 13.6, 9.4, 12.0, 12.0 | 17.8, 10.2, 11.8, 15.3, 10.5 | -1% |
| sites' processor time in it, s | 7.2, 7.2, 7.1, 7.0, 7.4 | 7.0, 7.9, 8.0, 7.3, 7.5 | +5% |
| hubs' | 0.93, 0.84, 0.92, 0.85, 0.97 | 0.81, 1.14, 1.11, 0.97, 0.97 | +5% |
| linked storm, p50, ms | 577, 589, 657, 670, 671 | 683, 804, 748, 780, 733 | +14% |
| its p99 | 577, 589, 657, 670, 671 | 683, 804, 748, 780, 733 | +14% |
| its acknowledgement | 155, 181, 155, 154, 194 | 232, 251, 246, 195, 164 | **+50%** |
| prediction p99 in it | 22.1, 11.2, 17.6, 14.6, 8.0 | 25.8, 11.8, 18.0, 11.7, 11.7 | -19% |
| sites' processor time in it, s | 7.4, 7.0, 8.1, 8.4, 8.1 | 8.0, 8.8, 8.4, 8.4, 8.3 | +4% |
| hubs' | 1.01, 0.97, 1.33, 1.27, 1.19 | 1.13, 1.37, 1.43, 1.31, 1.37 | +15% |
| load until settled, s | 8.2, 8.0, 7.9, 8.4, 9.1 | 7.9, 8.1, 8.3, 8.0, 9.2 | -1% |
| with links | 8.4, 8.7, 8.6, 9.0, 9.2 | 9.0, 10.8, 10.0, 9.2, 9.6 | +9% |
| median site's memory, MB | 130, 130, 129, 130, 129 | 134, 133, 133, 134, 133 | +2% |
| hub's memory, MB | 323, 306, 301, 300, 306 | 314, 298, 307, 304, 323 | 0% |
| with links | 312, 336, 344, 321, 315 | 342, 343, 324, 352, 341 | +7% |

The waits are under the line, the linked storm's only just. But the acknowledgement is as late as before, so our guess that the repeated
searches caused it was wrong, or explains little. We did not time the change against its parent, and these tables show no gain from it.

A storm has about 1,700 predictions, so their p99 is the seventeenth slowest, and varies nearly threefold within one build. These runs
cannot resolve 15% of it. Waits also move in steps of one look-up, which takes about 70 ms or more.

## What to try next

- Before it acknowledges, the leader also gathers `earlier_requests` for every holder of a linked identifier, and follows links with more
  look-ups than before. Neither has been timed alone.
- `State::completions` builds whole statuses, remainders included, and keeps three times from each.
- Learners that replay, and the other scenarios, were not measured.
