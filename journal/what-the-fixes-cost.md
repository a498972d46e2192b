# What the fixes cost

Making `complete` true off the ordinary path added receipts, checksums of content, labels on checkpoints and parity in the ledger.
We expected none of it to show in a benchmark. In time it hardly does. In memory it does.

0.1 (0c43b16) against c807ce4, which has the fixes and neither the renaming nor links. Three alternating runs of each, in order, on a
32-core AMD EPYC that ran nothing else, with 40 hospitals, 3 hubs and 12M records:

    bench --hubs 3 --scenarios single,storm,concentrated,trickle,hub-killed,serving --over 5s

| | 0.1 | with the fixes |
|---|---|---|
| one erasure, p99, ms | 78, 74, 61 | 77, 72, 60 |
| storm, p99, ms | 522, 539, 503 | 576, 546, 508 |
| concentrated storm, p99, ms | 1,057, 1,090, 1,022 | 1,168, 977, 1,039 |
| trickle, p99, ms | 204, 162, 154 | 195, 157, 166 |
| hub killed, p99, ms | 1,818, 1,685, 1,810 | 1,933, **2,771**, 1,983 |
| predictions a second and core | 11,295, 11,604, 11,634 | 9,947, 11,913, 10,107 |
| full retrain, s | 6.9, 6.7, 7.1 | 7.8, 6.7, 7.0 |
| hub's memory, MB | 284, 306, 285 | **435, 450, 435** |
| median site's memory, MB | 105, 107, 107 | **132, 132, 130** |

No run refused a prediction or gave a wrong answer. The fixes took 4% more processor time in all.

Memory is still within its limits of 1 GB and 256 MB, and its growth is only partly explained. In one more storm, on a busy 32-core VM,
the leader's own process went from 117 to 248 MB, a follower's from 68 to 145, and etcd's from 111 to 128. The sealed checksum that a
hub keeps for each patient has room for three losses that are almost never there, but by arithmetic that is only about 30 MB.
