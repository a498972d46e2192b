# A new leader's second write waited two seconds for etcd

**Found by.** [A storm at 400 hospitals](../measurements/where-the-storms-stand.md#what-stands-in-the-way), in which the leader's machine went silent.

**How it showed.** The successor's second write took 2.0 s, and its log said that a call to etcd had no answer in time. It was seen once, and we have not reproduced it.

**Two causes,** as read from the code. That write waits until another hub's status shows the claim, and each hub sends and reads statuses in its rounds of upkeep.

- One hub compacts etcd in those rounds. That call is made once, so if a dying leader drops it, the rounds stop for 3 s.
- After an election, a pending call began again at the member that had answered last. Under load that may be the dead leader's, and a call for a large entry then waits 1.5 s for it.

**The fix.** Trimming and compacting run beside the rounds. After an election, a call begins at the hub's own member, if that has been found sound.

**The test.** There is none that forces either order. The ledger's tests of failing members and of trimming still pass.
