# Keeping predictions quick beside 64 MiB tables

**The problem.** One process answers predictions that must take under 10 ms, and takes tables of up to 64 MiB, which
need about a second of processor and several times their size in memory. An erasure must get through whatever else
is going on.

**What we built** (db6c6a7, 5a6b234). Routes are grouped in *lanes*. Each has its own roles, its own count of requests
in hand, and its own 96 MiB of *room* for bodies. A request without a place gets 503 at once; a large body waits its
turn for room, for 20 s at most. Tables are parsed and scored on a pool of at most eight threads, at niceness 5.
Single predictions stay on the thread that read them. One global limit was ruled out on paper: 5,000 erasures waiting
to be complete would take every place from the predictions.

*Room is no longer reserved for the declared length: see [slow clients give way](../bugs/slow-clients-give-way.md).*

**Measurements.** A 32-core Xeon VM, very busy with other work (load average 90 to 170); release build, shortly after
5a6b234; one site with 550,000 records and the default learner. A Go client sent 1,000 predictions a second of 24 hours
each, for 8 s, while others sent a 52 MB CSV file again and again. Each alternative was a one-line change to
`workers::bulk` (now `pools::bulk`) or `ROOM_BYTES`, and was not committed. The first table's rows ran alternately, three times.

| beside four clients of `/v1/predict/batch` | predictions' p99, ms | the site's peak memory, MB |
|---|---|---|
| (no tables at all) | 3.8, 2.4, 3.4 | 39 after a restart |
| tables on the serving threads | 9.1, 11.9, 8.3 | 721, 881, 807 |
| on Tokio's blocking threads | 10.0, 12.8, 12.1 | 355, 489, 480 |
| **on the niced pool** | **6.2, 5.0, 5.2** | 385, 351, 246 |

| beside twelve clients of `/v1/records`, one run | p99, ms | peak, MB | tables a second |
|---|---|---|---|
| no bound on room | 15.8 | 1,931 | 2.3 |
| **96 MiB of room** | **4.1** | **390** | 1.3 |

No prediction was refused in any run. Room costs nearly half the throughput of the very largest loads, since they go
one at a time. We took that: `tamsin load` sends 8 MiB at a time, which the room does not hold back, and a site that
runs out of memory stops erasing. `tamsin bench --sites 1 --records 300k --scenarios serving` gave 19,600 predictions
a second a core at 5a6b234, TLS and JSON included, against a target of 10,000.

**Wrong guesses.**
- We expected tables on the serving threads to put the p99 at a second. They did not: the room lets in one such table
  at a time, and the other three threads took over the work. Moving tables to other threads gained nothing by itself.
  Only the lower priority did. (We did not measure a machine with one or two cores, where the threads should matter.)
- The first version weighed a body by its bytes alone. But 200,000 rows fit in a few kilobytes of Parquet, which passed
  as a small body and needed no room. Since 5a6b234 parsing stops where the room ends, and asks for more.

**What it cost,** until [a second reading](../reviews/a-second-reading.md). A batch held its version until it ended, so it could delay a fence by its own length, one lease at
most. A site that took the largest bodies peaked well above the 256 MB that it otherwise keeps to.
