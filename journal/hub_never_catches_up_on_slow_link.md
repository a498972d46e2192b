# A hub never caught up over a narrow link

**Two of its three causes are fixed. The third is in etcd, and is open.** A tester of the latest fixes found it. It is older than those fixes.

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

**What remains.** The early tries are thrown away, and etcd's copies grow as the link narrows, so the link carries many times the ledger. A learner that needs more than 8 minutes never joins, and nor does one that needs more than 15 s while another hub waits.
A restart of the hub goes back to 15 s. `tests/test_narrow_link.py` shows the wasted try on a real link of 1 Mbit/s, and is expected to fail. Give links between hubs 25 Mbit/s or more: at that rate a hub caught up with 24 MB in 44 s, even before the fix.
