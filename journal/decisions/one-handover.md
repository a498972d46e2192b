# One handover

**The problem.** Two mechanisms let a tainted member serve. [The handover of two seconds](a-quick-replay-is-handed-over.md) held the holder's offer back. [The reprieve](serving-while-retraining.md) needed the hospitals' approval.
Two seconds were too few for `mlp`, which refused over 17,000 predictions in a storm at 40 hospitals. And each further erasure began the run again, so steady erasures refused nearly everything.
Yet a site that is cut off may answer from a model of the patient for one lease and 11 s in any case, and that is all that is promised.

## The options

| | hold the offer back for longer | **a reprieve by default** |
|---|---|---|
| steady erasures | never end, since each begins the run again | a tainted run may serve, so two runs must fit |
| the base | waits too | forgets at once |
| the limit | the hubs empty a slot that has no clean offer after 10 s | no lease reaches past it, whatever the holder does |
| a change of leader | ends it | the time runs on |
| the purge | does not wait | waits |
| can replace the other | no | yes |

The first is in 3987adb8, and the commit "Hand members over by a reprieve, and let no estimate allow an answer" removes it, with its message, its timers at sites and its part in the installer.

Before we chose, 0718e156 ran at 40 hospitals and 4M records with `--serve-while-retraining 30s`, three times each.

| | refused by default | refused with the reprieve | complete, p99, by default and with it |
|---|---|---|---|
| `mlp`, a storm | 16,366 to 19,178 | 0 | 10.6 to 17.9 s, 10.0 to 15.6 s |
| `mlp`, with the leader killed | 10,937 to 19,627 | 0 | 13.6 to 14.1 s, 13.8 to 16.5 s |
| `trees`, a storm | 829 to 944 | 0 | 0.84 to 0.87 s, 0.84 to 1.00 s |
| `trees`, 250 erasures a second | nearly all | 0 | 1.9 to 2.3 s, 2.3 to 2.8 s |

## What differs from an approved duration

- **The time follows from the lease,** and is no part of the model spec. No version changes its name, and statuses and certificates still say that no duration was approved. It is capped at 38 s, so that a lease of an hour does not put a fence off by an hour.
- **The ledger gives every holder the reprieve, and the holder may decline it.** Only the site knows whether its members are worth it. Ledgers of the earlier vocabularies replay as they did.
- **It does not outlast a restart,** since a site that has no version yet declines. So the hubs end it after five seconds of silence, and not after a lease.
- **A single stay gets it too.** At first the sites could hand its member over, but the ledger [never granted that](../bugs/erased_stay_is_not_handed_over.md).
- **A failing or very slow learner gives it up at once,** so its fences and purges come as before.

## What it costs

The fence and the purge come with the completion. From 11 s into a handover, new leases are shorter than usual, so a site that is cut off just then stops sooner. A holder that dies is fenced after five seconds at the earliest, even if it has given up its lease.
A hung learner holds a purge up for 30 s.

## A fault that it brought to light

[An empty shard passed for a member](../bugs/empty_shard_passes_for_a_member_under_a_reprieve.md) under any reprieve.

An outside script that samples a storm between its fence and its completion now finds no such time. A copy that samples from the acceptance on had 11 batches, none refused, and the worst at the retrained model's 92.7.
