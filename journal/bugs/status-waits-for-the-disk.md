# A status waited for the disk during a recovery

**The problem.** `tamsin-lab chaos --hubs 3 --duration 3m --seed 770105` [failed `recovers`](../reviews/outside-tests-of-06b20d1d.md#the-last-checks) on a machine with a load of 100 to 200.
At its eighth fault, a crash during a recovery, the status of site-1 took up to 25 s, and in the end passed the run's limit of 40 s. That run's record was not kept.

## The same run again

We ran the same command once, with the release programs of 58204880, at a load of 23 to 92. **It passed:** 44 faults, 5.2M requests, 108,081 erasures and the twin, with no violation. The eighth fault took 44 s.

Of its 88,340 statuses, 107 took over 3 s, and the slowest 11.9 s. They fall into four bursts, in each of which many sites answered late together and predictions were as slow. So those were stalls of the machine or of the checker.
In its first 406 s, which is as long as the failed run must have lasted, it made 1.7M requests. The failed run made 635,490 in all, so its machine was far further behind.

## What a status can wait for

It has a lane of its own, and asks no hub. It takes a few locks, and asks the site's driver twice. We tried three causes on four sites with the program of 58204880, and timed `/healthz` beside the status, which tells the driver from the process.

| trial | slowest status | slowest `/healthz` |
|---|---|---|
| A recovery of 100,000 links and 100,000 erasures | 0.10 s | 0.01 s |
| The site is killed and started in the middle of that | 0.69 s | 0.69 s |
| Every sync of the site takes 3 s, with no recovery | 0.04 s | 0.03 s |
| **The same during a recovery** | **12.01 s** | 0.02 s |

Our first guess was the size of the history, and the second was a start that listens before it has read its trail. Both were wrong at this size.

The cause in the last row is `Driver::remember`. A recovery brings a new configuration, which the driver saves before it carries out anything else. That takes four syncs, one after another, and the status waited behind them.
Syncs of 6 s would give the 25 s that were seen, and [that machine's disk had stalled for longer before](../reviews/verdicts-on-the-checks.md). Since the record is gone, it is likely but not proved that this is what the failed run met.

## The fix

| option | verdict |
|---|---|
| Save the configuration on the recovery log's thread | The rules rely on its being durable before any later message leaves, so the driver would have to hold those back. That is a new state to get right, for something that happens only at a recovery or an operator's change. |
| Give up on the driver after a second, and answer with the last status | That status could be old, and say that no records are missing when some are. |
| **The driver leaves a view of the rules while it waits** | Chosen. The rules stand still during the wait, so the view is exact. The site only does not call itself settled meanwhile. |

`test_a_site_tells_its_status_while_its_disk_hangs_in_a_recovery` holds that sync for good. With 58204880 the status never comes.

**What remains.** The recovery itself still waits for those syncs, as it must, and the driver renews no lease meanwhile. A disk that takes many seconds for each sync can therefore still fail `recovers`.
