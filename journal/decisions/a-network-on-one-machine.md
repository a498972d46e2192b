# How can one machine measure a regional network?

## The problem

On loopback a round trip and a megabyte are both nearly free. A storm that takes 0.7 s there takes 2 to 5 s between hospitals that are 40 ms apart on links of 50 Mbit/s,
and for other reasons. Borrowing forty machines for every change is too slow, so `tamsin-lab bench` needed such a network of its own.

## The options

| | why not |
|---|---|
| The kernel's `netem` | Our kernels lack it. |
| A proxy that delays TCP streams | It acknowledges at once, so there is no slow start, no window and no loss. Those are much of a storm's cost. |
| Delays inside the nodes | The same, and it would miss etcd's traffic and older releases. |
| **A namespace and a TUN device for each node, and a relay of packets** | Chosen, although it needs root. |

Only the last was built. The namespaces have no names, so nothing has to be cleaned up after a kill. The relay has five pairs of threads, at a high priority.
It counts the packets that it delivers over 5 ms late, so that a run on a busy machine can be recognised.

## Does it agree with another?

We compared it with a separately written emulator, a relay in C under a Python driver, which runs the same benchmark through `--cluster`.
Both had the product of `0ba0fe5c`, 40 sites, 3 hubs, 2M records and 1,000 predictions a second, on an otherwise idle 32-core EPYC. There were two runs of each.

| ms | the other | `--network regional` |
|---|---|---|
| One erasure, median | 480, 459 | 446, 517 |
| its acknowledgement | 198, 185 | 192, 201 |
| Storm | 1882, 1951 | 1894, 1967 |
| its acknowledgement | 934, 937 | 1325, 1138 |
| Late packets in it | 0.15%, 0.13% | 0.11%, 2.5% |

The waits agree. **The storm's acknowledgement does not, and we do not know why;** on a busy machine the other emulator gave 1169.
The leader's bytes also seemed to differ, at 15 MB against 7.3. But the other emulator counts the whole run, with its checks. Sampled twice a second, it showed about 7.3 MB during the storm itself.

## What we had wrong

- **A federation that has settled is not quiet.** With 12M records, a storm straight after the load took 3.3 and 4.1 s, and the leader sent 16 and 20 MB. After thirty single
  erasures, it took 2.7 s and 8.3 MB. We believe that the leader was still sending what the load had left. Each scenario now waits for the links to drain; we have not repeated those runs since.
- Checking the hospitals one after another cost nothing on loopback. Here each check waits for round trips, so sixteen now run side by side.

## Where the product stood

These are single runs at `0ba0fe5c` with 12M records, on the regional network.

| | p99 | the loads' p99 | from the leader |
|---|---|---|---|
| Storm of 5,000 | 2.7 s | 1.1 s | 8.3 MB |
| 250 erasures a second | 5.8 s | 2.6 s | 124 MB |
| 2,500 a second | 16.2 s | 19.6 s | 168 MB |

Loading and training took 30 to 33 s, against 9 to 11 on loopback.

With 400 sites and hubs of 1 Gbit/s, single erasures and a storm ran to their end, and the leader sent 232 MB in the storm. That machine was heavily loaded by other work,
and 18 to 44% of the packets were late. So we have not shown that the relay keeps time at that size.
