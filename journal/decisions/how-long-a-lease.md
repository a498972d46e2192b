# How long should a lease be, and who may end one early?

At 6881317d a lease was 5 s, and a change of leader took 4.0 to 4.8 s on the regional network. So one hub's failure could silence every hospital.
A longer lease was no remedy. It could not be changed after the founding, a dozen other waits grew with it, and each restart of a site held up every erasure for a whole lease.

All runs here have three hubs, 40 ms round trips, 50 Mbit/s and 14 erasures a second. **The machine was very busy** (load 110 to 660 on 32 cores), so trust the counts more than the times.
Each figure is one run. No run broke a promise.

## Both ends of the trade

One of ten hospitals is cut off, at 10031bd7. The table has the predictions refused, of 250 a second. At that load the times meant nothing.

| lease | cut for 20 s | cut for 40 s |
|---|---|---|
| 5 s | 990, at all ten hospitals | 385 |
| 10 s | 188 | 314 |
| 27 s | 0 | 186 |
| 60 s | 0 | 0 |

The price is that every hospital's fences wait for the silent one, until it returns or its lease ends. With 40 hospitals and 27 s, the p99 to `fenced` was 0.9 s with no fault,
21.0 s with a cut of 20 s, and 26.9 s with one of 40 s. The cut of 20 s refused nothing, at 10031bd7 and again at 9970a030.

**We chose 27 s,** though we had set out with 30. A site uses 95% of its lease, which leaves 5 s to reconnect after an outage of 20 s. And `?wait=fenced` waits 30 s at most, so with a lease of 30 s it
would return just too early whenever a hospital had died. An intensive-care unit loses more by a missing risk than a patient does by a fence that comes 22 s later.

TCP repeats an unanswered SYN up to 4 s apart, which would use most of those 5 s. So a site now dials afresh every second. We did not measure that change by itself.

## What handing over gains

The p99 wait for an erasure, with a lease of 27 s:

| | d40d6cfb, 10 hospitals | 10031bd7, 40 hospitals | 9970a030, 40 hospitals |
|---|---|---|---|
| no fault | 0.9 s | 0.9 s | 0.8 s |
| a site is restarted | 27.3 s | 0.8 s | 1.0 s |
| a site is killed and started again | 27.2 s | 3.1 s | 1.0 s |
| the leader is restarted | 3.4 s | 1.8 s | 1.1, 1.9 and 1.8 s |

Each row's gain has one cause: the site gives up its lease, its next process does so for it, or the leader resigns. The last column also has a quicker takeover.
We aimed at 1.5 s for the leader, and missed that in three runs of four. Writes stop while etcd's leadership moves, `Resign` is written, and the successor claims the lead. Then every site is welcomed and offers again.

## A crashed site

The plan was that only the process which holds a lease may give it up, since a restarted one may be a copy. The table shows what that costs: 27 s for each crash.
The rule's reason can be met otherwise. A process locks `data/process` for its whole life, and writes the kernel's boot id, the device and the inode into it. A later process that gets
the lock on that same inode under that same boot knows that the earlier one is dead. An open file's inode is never reused, so a copy has another, and a cloned disk on another machine has another boot id.

A process id would do too, but not when a container is restarted. The proof fails if a live process is moved to another kernel, as CRIU does. A machine that is cloned with its memory has two processes with one run, and one could already sign for both.

## Changing the length

Each grant now carries its length, and a site takes no more than the hospitals have approved. A length in the welcome would not do, since a grant can overtake the news that it has changed.
From a change until it settles, leases are granted for the shorter length and waited for by the longer. A longer lease waits for the keepers, or a ledger could lose the decision unnoticed and fence too early.

The other waits use the lesser of the lease and 5 s. A fixed 5 s was simpler, but promises 18 and 72 are stated in leases, and the fault tests with short leases would have stopped reaching the end of a survey.
A survey can now end before a lease has, so fences wait by themselves for a lease of each unheard site.

## The checks

Of 1,500 seeds with clean stops and changing leases, these many catch each planted bug: `fence-by-the-shorter-lease-at-once` 42, `a-resignation-ends-every-lease` 59,
`give-up-the-lease-and-go-on-serving` 78, and `one-ended-run-ends-them-all` 365. With the first, the chaos fault `change-lease` broke `fenced` in 46 checks of 986.

We made that fault harsher after it seemed to miss the bug. That was probably our mistake: the test builds `tamsin` anew, and the bug had been taken out of the source by then. So we do not know whether the milder fault would have caught it.

## What is open

A new leader begins the wait for a silent site anew, so a site's failure followed by a change of leader can hold fences up for two leases. A resignation could carry the age of each lease. We did not build that.
