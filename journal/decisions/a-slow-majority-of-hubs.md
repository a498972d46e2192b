# Can leases be renewed while both followers' disks are slow?

**The problem.** With every sync at two of three hubs delayed by 1.5 s, every prediction was refused after one lease. We guessed that renewals queued behind slow entries, and that a touch beside them would mend it. That was wrong: the ledger takes no write at all.

We delayed the syncs with `strace`, on four sites and three hubs on loopback, and read etcd's own log.

| what is slow at the followers | etcd's election timeout | etcd | erasures | predictions |
|---|---|---|---|---|
| only the hubs' own syncs, 1.5 s | 500 ms | | 0.09 s | none refused |
| all syncs, 0.45 s | 500 ms | keeps its leader | 5.1 s | none refused |
| all syncs, 0.7 s | 500 ms | its leader steps down six times in 20 s | none completes | refused after one lease |
| all syncs, 1.5 s | 500 ms | its leader steps down, and 15 terms pass | none completes | refused after one lease |
| all syncs, 1.5 s | 4 s, as an experiment | keeps its leader | none completes | refused after one lease of 27 s |

**There are two causes.** An etcd follower answers no heartbeat while it syncs, and a leader steps down if it hears no quorum within its election timeout. A vote needs a sync too, so no election ends in time either.

A longer timeout is not enough. A write then takes up to two syncs, and the hubs' own limits end it: 2 s for a question to one member, 3 s for a call, and 4 s after which a hub assumes that it may have missed a rollback (`ledger/src/etcd/absence.rs`).

**Why nothing changed.** A timeout of 4 s would add that much to [every change of leader](../measurements/a-change-of-leader.md), and etcd takes a new one only at a restart. The limit of 4 s is what lets a hub rule out a rollback, so it cannot be raised for one hub alone.
A lease without a write is no way out either, since only a write proves that a hub still leads.

A fix would have all hubs agree on a slower pace through their lobby, restart their members with it, and scale those three limits and the wait of a member that may have gone back. That is not built. Until then a majority with syncs of over half a second is a majority that is down.
