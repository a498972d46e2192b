# A hub never caught up over a narrow link

**It was fixed in two rounds. The second begins at [the gate](#the-gate).** A tester of the latest fixes found it. It is older than those fixes.

**How it showed.** One of three hubs was down during a load of 60,000 patients (5 MB), or lost its disk. Behind a link of 10 Mbit/s or less, it then did not vote for as long as anybody watched,
and kept the link full: 322 MB in 330 s in one run. Nothing was lost, and `hubs_voting` rightly said 2. But the failure of another hub would have stopped the federation.

**Causes.** We counted the bytes on each of the hub's connections, and read the leader's metrics and the size of the follower's write-ahead log.

1. **The hub repeated its own reads.** While its member is behind, a hub reads entries from the other hubs' members. It asked for all the parts of an entry, or of a relayed page of 4 MiB, in one read.
   A slow read is repeated at the next member every 1.5 s, so the copies shared the link, and after 18 s all were given up. The hub then asked for the page again, which put another 4 MiB into Raft's log for its member to catch up with.
   These reads were 45 of the first 64 MB.
2. **A learner had 15 s, however well it was getting on,** and each try started from nothing. A member that had kept its disk could be given up too, and was then such a learner.
3. **Raft repeats its probe.** Until a follower has acknowledged a first batch of up to 1 MB, the leader queues it again at each answer to a heartbeat, and the rest waits behind the copies.
   In one run the leader had sent 17 MB while the follower's log held 1 MB.

**Fix.** A hub reads parts four at a time, which is 256 KiB, and checks the whole against its digest as before (`Store::unwrap`). A learner that runs out of time doubles the next one's, up to 8 minutes (`Supervisor::watch`).
The limit stays at 15 s while another hub is seen waiting in the lobby, since that hub may need this one there, or its place as the only learner. Nothing changed in when a member may vote: etcd promotes a learner only once it has caught up.

**Measured,** with 60,000 patients on a busy machine, once each unless it says otherwise.

| the hub | link, Mbit/s | before | after |
|---|---|---|---|
| kept its disk | 10 | did not join in two runs of three, and took 31 s in the other | 27 and 28 s, with the first fix alone |
| kept its disk | 4 | did not join | 88 s, at the third try |
| kept its disk, with 300,000 patients | 10 | did not join | 89 s, at the third try |
| was emptied | 10 | not measured | 50 s, at the second try |
| was emptied | 4 | did not join | 102 s, at the third try |

**Tests.** In `crates/ledger/tests/ledger/progress.rs`, `a_hub_gets_an_entry_that_is_too_large_for_its_link_to_carry_in_one_read` and `an_emptied_hub_that_needs_longer_than_its_first_try_joins_in_the_end` fail without the fix.
They stand in for the narrow link with one that breaks, and with a member that starts slowly.

**Cost.** Reading a large entry takes a round trip for each 256 KiB, usually to the hub's own member. A learner that is really stuck several times in a row is replaced later. No format changed.

**What failed.** etcd 3.4 has no flag for the size of a probe. With heartbeats at 140 ms instead of 70, and no other change, the hub joined in 25 s, which is no clear gain. With heartbeats at 1 s it did not join in 330 s.
With the first fix alone, the hub did not join at 4 Mbit/s in 250 s, and was given up nine times. A learner answers no client until it has caught up, so its hub cannot ask it whether it is getting on.

## The gate

The third cause was far worse than we had thought, since a full link delays the acknowledgement that would end the copies. And `/readyz` said 200 meanwhile, because it asked only whether the member had a leader.

**Options.** Padding etcd's log with 5,000 writes would force a snapshot in place of probes, but each short cut would then cost the whole database. Raft inside the hub would end `--etcd`.
We chose to have each hub answer at its member's peer port and drop the copies (`member/gate.rs`, `member/repeats.rs`). Raft tolerates lost messages, and the gate changes none.
It costs a hop on the loopback, and it depends on the framing of etcd's streams, which we have tried only with 3.4.23.

**Counting each connection's bytes showed four more causes.**

- Each part of a large entry was in both branches of its transaction, so Raft carried every load twice.
- An emptied hub read each relayed page from another member while Raft brought the same page to its own. It now waits for its own.
- Until its streams are up, a leader posts whole probes. The follower's gate now ignores the posted heartbeats that prompt them, for two seconds.
- A hub whose member had no leader made up to twenty TLS handshakes a second with each peer. It now makes three.

**Measured** once each, with a round trip of 40 ms. In the first three rows the hub was away for 8 s while the ledger grew by 1.7 MB, and links had 50 Mbit/s.

| the hub | at 6881317d | with the gate, and waiting for its own member | and each part once | with all |
|---|---|---|---|---|
| a follower, cut off | 9.5 MB | 7.9 MB | 4.7 MB | 3.6 MB |
| the leader, cut off | 728 MB in 120 s, and not done | 9.7 MB | 3.9 MB | 3.7 MB |
| the leader, paused | 23 MB | 5.3 MB | 4.6 MB | 3.6 MB |
| emptied, with a ledger of 5 MB at 10 Mbit/s | 66 MB, 57 s | 17.5 MB, 17 s | 12.1 MB, 13 s | 11.0 MB, 12.5 s |

**What failed.** At 1 Mbit/s a learner was still given up between two messages of a megabyte, so one that has begun to receive now has a minute for each. `tests/test_narrow_link.py` has that case, and a member that is far behind.

**What remains.** An emptied hub is sent etcd's own data as well as the archive. For so small a ledger that doubles the bytes: 12.5 s is 1.6 times what both need, and 3.1 times what the archive alone needs.
Defragmenting etcd's database first would shrink that. A hub that kept its disk gets what it missed twice, once for its member and once for its archive.
