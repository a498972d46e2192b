# Where do ten national storms stand at the end of the speed work?

**The question for many machines.** [After the first changes](ten-storms-after-the-first-changes.md), the slowest of ten storms took 3.6 s, against a limit of 1.0 s and an aim of 2 s.
Its tail came from machines on which 16 sites shared 8 cores, which no hospital would do. How long do the storms take with all the changes, and with a core for each site? How much of the gain is the code's, and how much the layout's?
At 400 hospitals, 60M identifiers and 4M standing requests, what does a dead leader cost, and what do twelve lists at once do to the others? How long does a lost ledger stop predictions and requests?

One machine of 32 cores cannot say, [for the same reasons as before](ten-storms-in-a-row.md).

**The answer, at 3091a821.** The slowest of ten took **2.08 s, and 2.09 s with half the cores for the sites.** No prediction was refused, and the check of the clients' record was clean.

| | aim | measured | |
|---|---|---|---|
| The slowest of ten storms | 2 s | 2.08 and 2.09 s | missed |
| Loads beside them, p99 | 1 s | 1.19 and 1.05 s | missed |
| The leader loses power | 4 s | 6.00 s, and 7.32 s if its machine stays silent | missed |
| A single erasure's 202 beside twelve lists | 2 s | 1.70 s at worst | met |
| The leader's longest step beside them | 0.1 s | 0.67 s | missed |
