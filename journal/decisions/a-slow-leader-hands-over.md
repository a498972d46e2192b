# When should a slow leader hand over?

**The problem.** A leader stays in office as long as it writes once a second. With its syncs delayed by 0.3 s, erasures took 3.4 s instead of 0.09, for as long as that lasted.
With 40% of its packets lost they took 3 to 5 s, until a silence happened to depose it after 12 s.

**What to measure.** The time of real writes cannot say who is slow, because a slow leader of etcd slows every hub's writes alike. So each hub probes by itself, four times a second, whether it leads or not (`ledger/src/etcd/delay.rs`).
It syncs a file beside its archive, and asks each member for its list of members, which needs no disk. Its *delay* is the sync plus the round trip to a quorum. With one bad line among three hubs, only the hub behind that line has a long one.

**The rule** (`hub-rules/src/fitness.rs`). A leader resigns in favour of a voting hub that as many sites reach, once its own delay has been over twice that hub's plus 100 ms for three seconds. It first passes etcd's lead to that hub's member, since the successor's writes would otherwise still wait for the slow disk.

These are single runs of debug builds, with four sites and three hubs on loopback, on a machine with a load of 40 before and 120 to 180 after. With no fault an erasure takes 0.1 s.

| fault | before | after |
|---|---|---|
| the leader's syncs take 0.3 s | median 3.4 s for ever | it hands over after 6.5 s, and from 10 s the worst is 0.13 s |
| the leader loses 40% of what it sends | another hub takes over after 11.7 s | after 4.1 s, which we did not trace to a handover. From 10 s the worst is 0.12 s |
| every hub's syncs take 0.2 s | | no change of leader in 20 s, with the second probe below |

**We tried three probes.**

1. *Each member's status.* At a load of over 900 the leader handed over after 10.8 s with the slow disk, and after 14.3 s with the losses.
2. *The same, less the time of the hub's own member.* A slow disk then caused no handover at all. We had taken a status to need no disk, but it seems to wait for etcd's commit, so the two cancelled out. A test that slowed only the hub's own process passed all the same. With losses it handed over after 10.5 s.
3. *Each member's list of members,* less the time of the hub's own. This is the one in the table.

**The first test could not tell these probes apart.** It slowed only the hub's own process, and took any change of leader for a handover.
`tests/test_half_alive.py` now delays the syncs of the hub's member of etcd too, by 0.4 s, which is less than etcd's election timeout. It demands that the hub logs a handover, and that an erasure completes while the disk is still slow.
With the second probe put back, it fails: no hub hands over in two minutes.

**What keeps it from flapping.**

- Only differences count, so nothing happens when all hubs are slow.
- A probe counts as 600 ms at most, in a mean of eight, and the time for which no hub did better is taken off the three seconds. So pauses and short spells of overload add up to nothing.
- The time of a question to the hub's own member is subtracted from both probes. Our first version lacked that. It would have blamed a leader for being the busiest process on a crowded machine, which its successor would be too.
- The delay that a hub *tells* the others has nothing subtracted. At first it had, so the hub that waited longest for a processor looked like the best successor. Now a leader's lowest estimate must exceed twice its rival's highest. We found this by reading, and have seen no such handover.
- A leader's line may be slow because it is full. So a hub that has handed over tells no delay for 30 s, and for twice as long each further time, and nobody hands over to it meanwhile.
- A leader that has inherited a fence stays until that is written, since every change of leader begins the wait for a silent site anew.

Three hubs and four sites then took loads and erasures for 150 s on 32 cores with a load of 96 to 133. In that one run, no hub handed over and no site was called lagging.

**What we chose against,** without building it.

- *A follower that deposes the leader.* A resignation needs no silence, and takes the leases that have ended out of the ledger.
- *etcd's own figures for its syncs.* They would also show a fault that strikes only etcd's process, but each reading is a whole page of metrics. The member's folder is inside the archive's, so they share a disk.
- *The median of the probes.* With 40% loss most probes are still quick, and the cost is in the others.

**What remains.** The lines to the sites are not probed, so a leader whose only bad line is the one to the hospitals stays until sites drop off. With an external etcd only the hubs' disks are compared.
