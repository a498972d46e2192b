# Did the redesigns slow erasure?

**The question.** The 38 commits from `58204880` (before) to `3476ac74` (after) redesigned several parts of Tamsin. Does an erasure now take longer?

**The verdict: yes, somewhat.** A storm of 5,000 takes about a quarter longer, 556 ms against 446. One erasure takes 7% longer at the median and 22% at p99.
With neural networks a storm's fence comes a quarter later, but the storm **no longer refuses predictions**: none, against about 10,800. Loading shows no change, and the latency of predictions none to speak of.
We did not find which commit costs the time.

## How we measured

    cargo build --release --locked
    target/release/tamsin-lab bench --hubs 3 --scenarios single,storm
    target/release/tamsin-lab bench --hubs 3 --scenarios storm --learner mlp --shards 20 --slices 50

Both ran at full size, 40 hospitals and 12M records, over loopback on an otherwise idle 32-core AMD EPYC VM (no AVX-512, ext4) whose host had other tenants.
The commits took turns, the earlier first, three times each with no warm-up. No run is left out. The benchmark's own code is the same in both.

A difference counts only if the median after lies outside the range before. It is *clear* if the two ranges do not overlap at all.

## The default learner

| runs 1, 2, 3 | before | after | medians | counts? |
|---|---|---|---|---|
| storm, p99, ms | 456, 446, 380 | 556, 556, 435 | +25% | **slower** |
| until acknowledged, p99, ms | 347, 345, 299 | 402, 397, 340 | +15% | **slower** |
| until fenced, p99, ms | 407, 412, 344 | 501, 502, 380 | +23% | **slower** |
| sites' processor time in the storm, s | 8.0, 8.0, 6.2 | 8.4, 8.7, 6.9 | +5% | **more** |
| hubs' processor time in the storm, s | 0.9, 0.8, 0.8 | 1.1, 1.0, 0.7 | +25% | **more** |
| prediction p99 in the storm, ms | 33.6, 14.0, 12.4 | 17.7, 12.2, 28.0 | +26% | no |
| one erasure, p50, ms | 39.8, 41.0, 34.6 | 43.8, 42.5, 36.9 | +7% | **slower** |
| one erasure, p99, ms | 55.8, 56.0, 47.1 | 70.8, 67.9, 48.7 | +22% | **slower** |
| sites' processor time in single erasures, s | 18.6, 19.5, 16.2 | 22.2, 21.5, 18.6 | +16% | **more** |
| hubs' processor time in them, s | 9.1, 8.8, 7.1 | 9.5, 9.1, 7.5 | +3% | no |
| prediction p99 beside them, ms | 3.9, 3.9, 3.1 | 4.0, 4.8, 3.1 | +3% | by 0.1 ms only |
| predictions refused, both scenarios | 0, 0, 0 | 0, 0, 0 | | no |
| loading and training, s | 8.4, 7.2, 6.9 | 8.4, 7.4, 7.0 | +3% | no |
| full retrain, s | 5.0, 4.8, 4.2 | 4.9, 4.8, 4.5 | 0% | no |

## Neural networks, 20 x 50

| runs 1, 2, 3 | before | after | medians | counts? |
|---|---|---|---|---|
| storm, p99, ms | 5,456, 4,764, 4,237 | 5,795, 5,452, 5,068 | +14% | no, by 4 ms |
| storm, p50, ms | 5,456, 4,764, 4,237 | 5,795, 4,143, 3,307 | -13% | **faster** |
| until acknowledged, p99, ms | 468, 232, 399 | 414, 773, 336 | +4% | no |
| until fenced, p99, ms | 1,246, 1,305, 1,201 | 1,396, 1,916, 1,554 | +25% | **clearly slower** |
| predictions refused | 11,901, 10,817, 9,813 | 0, 0, 0 | | **clearly better** |
| a hospital's longest outage, s | 4.1, 3.8, 3.4 | 0, 0, 0 | | **clearly better** |
| prediction p99, ms | 223, 77, 233 | 236, 563, 163 | +6% | by 3 ms only |
| sites' processor time, s | 164, 150, 133 | 176, 173, 170 | +15% | **clearly more** |
| hubs' processor time, s | 11.8, 8.7, 7.3 | 8.9, 8.2, 7.9 | -6% | no |
| loading and training, s | 15.4, 13.6, 12.7 | 14.6, 14.4, 14.4 | +6% | no |
| full retrain, s | 9.2, 8.6, 7.7 | 8.5, 7.8, 8.3 | -3% | no |

Every run exited with 0: no promise was violated, no prediction failed, and the full retrain arrived at the same version.
All did the same work: 133 holders for the single erasures, 6,504 in the storm, and 6,499 in the storm with neural networks.

## How far to trust it

- With the default learner no difference is clear: the third round was faster for both commits, so the ranges overlap. But the later commit's storm was slower in every round, by 22, 25 and 15%, and so were its single erasures.
- The storm with neural networks misses the rule by 4 ms, and was slower in every round too, by 6, 14 and 20%. It is probably slower; three runs do not show it.
- The two prediction p99s that pass the rule do so by too little to call them a change. With neural networks the earlier figures include refusals, and the 563 ms of one later run deserves another look.
- In the first round the VM's cores waited for the host's for 13 and 16 s in all, against under 2 s in the others.
- The two commands together took 83, 77 and 72 s before, and 89, 90 and 86 s after. That is clear, and more than the timed steps explain. We did not look where the rest goes.
- Nothing here covers a regional network, faults or 400 hospitals.
