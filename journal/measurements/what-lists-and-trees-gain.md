# Timing erasures at 269d4e12, against 58204880

**A storm of 50,000 on a regional network takes about half as long as before, but no target is met.** New records wait twice as long
during that storm. A storm with boosted trees ends in time, but 29% to 42% of the scenario's predictions are refused.

## The question

Did erasures get faster between these commits, and do they meet their targets? The later benchmark sends a storm as one list, so how much
of any gain is there without lists?

## The commands

Each commit was measured with its own benchmark. [The reference](../../docs/reference/bench.md) explains the scenarios and the fields.

```sh
apt-get update -qq && apt-get install -y -qq etcd-server
cargo build --release --locked -p tamsin -p tamsin-lab
bench="target/release/tamsin-lab bench --hubs 3"
large="--rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm"

$bench --scenarios single,storm                           # both commits
$bench $large                                             # both commits; needs root
$bench $large --no-lists                                  # 269d4e12 only
$bench --learner trees --sign rhythm --scenarios storm    # 269d4e12 only
```

## The machine

One virtual machine that ran nothing else, on a shared host: 32 AMD EPYC cores, 128 GiB, ext4, etcd 3.4.23. It held all 40 hospitals, the three hubs and the benchmark.
The commits took turns, three times each, the earlier first, with no warm-up. No run was repeated or left out.

## The figures

Times are in milliseconds, in the order of the runs. A difference counts only if the later commit's median lies outside the earlier commit's range.
Every erasure of a storm is given the wait of the slowest, so a storm's p50 and p99 are one number.

| scenario | figure | 58204880 | 269d4e12 | difference | target |
|---|---|---|---|---|---|
| One erasure, loopback | wait p50 | 34.2, 37.1, 36.6 | 42.1, 37.2, 36.6 | above the range by 0.04 | 30: **missed** |
| | wait p99 | 50.9, 49.4, 53.2 | 58.2, 51.4, 48.6 | none | |
| | acknowledged p99 | 26.9, 32.4, 28.6 | 36.7, 30.7, 29.2 | none | |
| | predictions refused | 0, 0, 0 | 0, 0, 0 | none | |
| | prediction p99 | 3.31, 3.32, 3.35 | 3.18, 3.03, 3.26 | below the range by 0.13 | |
| | arrivals' p99 | 42, 53, 55 | 65, 48, 50 | none | |
| Storm of 5,000, loopback | wait | 438, 423, 410 | 501, 438, 409 | none | 200: **missed** |
| | acknowledged p99 | 338, 307, 297 | 317, 309, 276 | none | |
| | predictions refused | 0, 0, 0 | 0, 0, 0 | none | |
| | prediction p99 | 11.6, 11.8, 11.0 | 14.3, 11.0, 11.8 | above the range by 0.04 | |
| | arrivals' p99 | 338, 283, 303 | 436, 346, 332 | **14% worse** | |
| Storm of 50,000, regional | wait | 6,277, 6,353, 6,212 | 3,138, 3,292, 3,474 | **48% better** | 1,500: **missed** |
| | acknowledged p99 | 5,013, 5,025, 4,937 | 1,995, 2,186, 2,414 | **56% better** | |
| | predictions refused | 0, 0, 0 | 0, 0, 0 | none | |
| | prediction p99 | 11.1, 9.2, 9.2 | 7.9, 8.2, 18.5 | median better, one run much worse | |
| | arrivals' p99 | 1,207, 1,171, 1,087 | 2,338, 2,254, 2,205 | **92% worse** | |
| The same, `--no-lists` | wait | as above | 3,843, 3,793, 3,894 | **39% better** | 1,500: **missed** |
| | acknowledged p99 | | 2,221, 2,319, 2,440 | **54% better** | |
| | predictions refused | | 0, 0, 0 | none | |
| | prediction p99 | | 8.7, 8.9, 7.5 | below the range by 0.5 | |
| | arrivals' p99 | | 2,249, 2,271, 2,531 | **94% worse** | |
| Storm of 5,000, trees, loopback | wait | not run | 2,115, 2,237, 2,103 | | 2,500 with none refused: **missed** |
| | acknowledged p99 | | 320, 368, 348 | | |
| | predictions refused | | **4,001, 2,821, 2,990** | | 0: **missed** |
| | predictions sent | | 9,475, 9,819, 9,446 | | |
| | prediction p99 | | 110, 37, 31 | | |
| | arrivals' p99 | | 408, 485, 573 | | |

## What they say

- **Most of the large storm's gain is the product's.** Its median fell by 2,985 ms. Of that, 2,434 ms is there with `--no-lists`, and 550 ms comes from sending and following it as a list.
- **Arrivals got slower in that storm, with or without lists.** We did not look for the cause. At ten arrivals a second, a storm's p99 is in effect its slowest arrival.
- **Erasures on the loopback did not get faster.** Differences of a tenth of a millisecond pass the rule above, but three runs cannot support them.
- **Trees meet the time only while refusing predictions.** We did not look for that cause either.

## How far to trust them

All 18 invocations exited with 0 and reported no broken promise. In each, retraining from nothing arrived at the same version, and no prediction failed other than by the refusals above.
Both commits did the same work: `holders` was 133, 6,504 and 65,485 in their three common scenarios. `late_share` was at most 0.0034, against a limit of 0.01.

The machine's cores waited for the host's for 1.2, 0.7 and 1.9 s in all during the earlier commit's turns, and for 15.3, 6.0 and 16.9 s during the later one's. Those turns were twice as long and
included the trees; we do not know in which part the waiting fell.
