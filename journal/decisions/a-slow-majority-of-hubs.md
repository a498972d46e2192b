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

A timeout of 4 s for good would add that much to [every change of leader](../measurements/a-change-of-leader.md). The limit of 4 s is what lets a hub rule out a rollback, so it cannot be raised for one hub alone. A lease without a write is no way out either, since only a write proves that a hub still leads.

## What we built

Each step was run once, with three sites, three hubs and a lease of 27 s, and every sync at the slow hubs delayed by 1.5 s. The machine was busy, so the figures show only what kind of outcome each step has.

| step | both followers slow | the leader and one follower slow | all slow |
|---|---|---|---|
| Before. | No write. | | |
| A slow hub tells the others, on their own lines. A hub whose member then keeps no leader starts it again with a timeout of four syncs, and waits longer for its calls. A hub that sees every member running needs no write to rule out a rollback. | Predictions were refused for 52 s, and erasures then took 7 to 9 s. | | Predictions were refused for 87 s. |
| A follower's gate sends its last answer to a heartbeat again, for up to 5 s. | etcd kept its leader, but a slow hub took the hubs' lead and had to hand it back. Predictions were refused for 11 s. | The handover moved etcd's lead, which cost the restarts. Predictions were refused for 55 s. | |
| A hub whose disk is slow waits six syncs before it claims the lead. No hub moves etcd's lead while a majority is slow. | **None was refused,** and erasures took 7 to 12 s. | The quick hub's member kept losing its slow leader, and was restarted. Predictions were refused twice, for 32 s in all. | **None was refused.** Requests got 503 after 8 s. |
| While a majority is slow, a leader's gate sends its last heartbeat again too. No slow hub is offered the lead. | | Predictions were refused for 3 s, during the handover. Erasures took 9 to 10 s. | |

**Why sending a message again is safe.** Raft allows any message to arrive twice, and the hubs trust no read that heartbeats vouch for. A leader's heartbeat is repeated only while no election could succeed, so one slow or hung leader is replaced as soon as before.

**Why the restart stays.** No message can make a candidate wait longer for its votes, so a leader that dies needs the longer timeout. Raft is safe with any timeouts, so the hubs need not agree on one, as we had thought.

**Why a hub that sees every member needs no write.** A member that may have gone back stays down for 4 s. If none was silent for that long, none went back.

**The test.** `test_an_erasure_completes_while_syncs_take_a_second_at_most_hubs` in `tests/test_half_alive.py` never got an answer before.

**What is left.** A request waits 8 s for the ledger and the keepers, which is too little if every hub's syncs take 1.5 s. A restart of the members takes about 20 syncs, and a lease can end meanwhile. A hub that is down leaves the others with the limit of 4 s. None of this applies to an external etcd.
