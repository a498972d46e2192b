# A third attack on the hubs' witnesses

A reader who had not written [the witness](../bugs/rollback_in_place_serves_fenced_patient.md) tried to make hubs forget a request, and to make them wait without need, with real processes and by reading.

**What broke,** and is fixed:

- [Two hubs that were rolled back within four seconds](../bugs/quick_rollback_goes_unnoticed.md) forgot a request.
- [One rebooted follower](../bugs/rebooted_follower_holds_up_a_restart.md) made a restart wait for a hospital that was down.
- [Two emptied and rebooted hubs](../bugs/emptied_hubs_outvote_a_witness.md) outvoted a third that knew better.
- [A hub that returned after the others had gone back](../bugs/member_from_a_lost_history.md) could stop their etcd cluster.

**What held when it was run.** With a hospital down, three hubs and five went on serving and fencing with no operator after each of these: the leader paused, the leader rebooted, all the hubs paused,
a quorum that returned while a hub was down, two restarts in a row, and a restart of a bare majority with a hub that had once been emptied.

**What held on reading.** Statuses from before a rollback cannot vouch for a later start. No restart in the middle of a wait ends it. A new founding of etcd marks the ledger. The first start of this release waits, as the changelog says.
A file, link or pipe that another user puts in the witness's place only makes the hub do without. Partitions, an external etcd and `recover --without` were not run.

**The tests that the witness changed.**

- Five tests now roll a hub's memory back with its disk, and one reboots it. Each needs a hub that notices nothing, and keeps all its assertions.
- The protocol's scripts vouch by default, which is what they did in effect before. The former expected failure uses a hub that does not.
- The simulator is stricter, since it releases no promise after a rollback in place. It models the witnesses as one truthful flag, so it says nothing about how several hubs agree.
- `tamsin-lab chaos` loses nothing. Only every second `restore-ledger-unseen` is in place, so a run with one of them does not try that.
