# Timing erasures at dec9c59d, against 58204880

**A storm of 50,000 takes under half as long, and a storm of 5,000 about a tenth less. One erasure is no faster, and no target is met.** Loads wait about 70% longer during the long storm.

## The commands

Each commit was built for release and measured with its own benchmark, so the later one sends a storm as one list. [That was worth 0.55 s](what-lists-and-trees-gain.md) of the long storm when it was last measured.

```sh
bench="target/release/tamsin-lab bench --hubs 3"
regional="--rate 1000 --network regional"

$bench --scenarios single,storm
$bench $regional --records 2M --scenarios single,storm --singles 40
$bench $regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm
```

One virtual machine with 32 AMD EPYC cores ran nothing else. The commits took turns, three times each, the earlier first, with no warm-up. No run was repeated or left out.

## The figures

Times are in milliseconds, in the order of the runs.

| scenario | figure | 58204880 | dec9c59d | target |
|---|---|---|---|---|
| One erasure, loopback | median | 34, 39, 38 | 41, 38, 37 | |
| | p99 | 49, 53, 49 | **56, 54, 54**, which is worse | 30: **missed** |
| Storm of 5,000, loopback | complete | 421, 418, 443 | 404, 383, 363 | 200: **missed** |
| | acknowledged | 304, 308, 303 | 212, 190, 228 | |
| | prediction p99 | 11.5, 15.6, 20.1 | 16.1, 12.1, 10.2 | |
| | the slowest load | 308, 285, 301 | 352, 314, 307 | |
| One erasure, regional | median | 367, 365, 364 | 369, 360, 363 | |
| | p99 | 438, 425, 434 | 424, 426, 423 | |
| Storm of 5,000, regional | complete | 1,310, 1,361, 1,210 | 1,093, 1,131, 1,221 | 800: **missed** |
| | acknowledged | 641, 635, 620 | 561, 526, 639 | |
| | prediction p99 | 6.0, 9.3, 8.1 | 5.6, 5.6, 5.4 | |
| | the slowest load | 1,174, 1,223, 1,070 | 859, 852, 849 | |
| Storm of 50,000, regional | complete | 6,650, 6,764, 6,509 | **3,100, 2,982, 3,098** | 1,500: **missed** |
| | acknowledged | 5,399, 5,534, 5,195 | 1,767, 1,560, 1,527 | |
| | prediction p99 | 11.4, 11.9, 10.2 | 14.7, 10.8, 12.8 | |
| | the slowest load | 1,438, 1,463, 1,121 | **2,617, 2,100, 2,404**, which is worse | |
| | the leader's megabytes | 52, 53, 52 | 29, 35, 31 | |

## How far to trust them

No run broke a promise or left a prediction unanswered, and at most 0.4% of the packets were late. The machine's cores waited for the host's for 2 to 7 s in each turn, but for 39 s in the later commit's first.
We did not look for the cause of the 5 ms that one erasure has lost at p99. [Another page](../decisions/a-storm-on-several-threads.md#the-whole-storm) says where the long storm's time goes.
