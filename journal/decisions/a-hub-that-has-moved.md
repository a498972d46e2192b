# What does a restored hub assume of its earlier self?

**The problem.** [An outside test](../bugs/cut_off_hub_keeps_leasing_after_its_restore_elsewhere.md) cut a hub off together with one hospital, and restored it elsewhere for the other four. The old hub went on renewing that hospital's lease, and the new one fenced its patients.

**Something has to give.** To the old hub, this is the same as four dead hospitals, in which promise 73 has the fifth go on predicting. To the new hub it is the same as one dead hospital, in which promise 20 has erasures fenced after a lease. Promise 17 forbids both together.
In general, if a hub grants leases only while it hears k hospitals, a restored one may fence alone only while fewer than k are unheard. Promise 73 sets k to 1.

The options were argued, and only the last was built.

| option | verdict |
|---|---|
| A leader stops renewing once it has heard no quorum of keepers for some leases. | Every outage of the keepers would stop every hospital's predictions, at night and with no hub restored. That trades a rare wrong answer for a common outage. |
| Every restored hub holds its fences while a hospital is unheard. | It is safe, but most restores are in place, where the old process is dead. Each of those would need one more command. |
| `tamsin recover --without` counts as the word that the old hub is off. | The others need that command to predict at all, and in this very case they cannot reach the old hub to switch it off. |
| Removing the hospital ends the wait. | A removal ends no lease of a hub that never hears of it. |
| The hub's witness shows that it runs in place. | A reboot deletes the witness, and a disk that needs a restore has usually cost one. |
| **A hub that has moved holds its fences until each hospital has left the old hubs.** | Built. The cost falls only on a restore elsewhere, while an operator is at work anyway. |

**When a hospital has left.** Its hello is not enough, since it could go back to the old hub with nothing new to show. It must have signed a head from after the move, which makes the old hub halt. An old hub renews leases without writing any entry, so the site may also hold a lease of which no head tells. Each process that leaves therefore counts as holding a fresh lease, and so does each hospital for which an operator speaks.

**When the move is over.** The hub notes its new place only once the wait has ended. Otherwise a second restore on the new machine would lose the wait with the ledger.

**Several hubs.** Only a hub itself knows that it has moved. If it finds the ledger restored while another hub leads, it takes over in order to write that.

**A wrong guess.** We first took the file for enough. But a hub that starts again on a machine which it had left finds its own place there, while its later self may be running. So every site keeps a receipt for each move, and a recovery that gets back one which the ledger lacks begins the wait too.
The price is that a backup from before a move waits even if it is restored in place, and so does an emptied hub that has ever moved.

**Three holes that an outside test found.** Each gave a wrong `fenced` on real processes.

| hole | what closed it |
|---|---|
| We had only kept the leader from writing `Fence`. An erasure of a patient whom the ledger does not know needs no such event, and after a nightly backup that is the usual case. | The move now begins the same hold as [a lost lease](../../crates/state/src/across/serving/lost_leases.rs), at the one place where the state marks a fence. It ends only once the old hubs' last leases have run out. |
| A block copy of a volume keeps its stamp, and shows no loss if the old hub has written nothing since. | Every cold start at another place is a move. A folder that names no place counts only if the ledger is a copy, so that an upgrade needs no word. |
| A second move forgot a hospital that had been removed during the first wait. | A hospital that is awaited stays so. |

The second has a price. A container that gets another host name counts as moved, so a hospital that is down at its start holds up the fences.
It also bred a bug, which another outside test found. A machine without an id went by its boot, so a plain reboot held every fence. 332dd067 took the place for unknown if only the boot differed. A further outside test then started a container's volume on another host, with the same host name and path, and it fenced beside the old hub.
We undid that mend, since a wait that one command ends is better than a false fence. Such a hub now warns at its start. The wait is [an expected failure](../../tests/known_bugs/overload/reboot_without_machine_id_holds_every_fence.py).
That test also attached a snapshot of `data/` alone to a fresh folder, which passed for an upgrade and fenced wrongly. So `data/` has the note too, and either copy can show a move.

**What is left.** A clone of a whole machine, with the same id, name and path, has no way to see that it is not the original.
A snapshot from before the upgrade names no place, so [a hub that is upgraded and moved at once](../../tests/known_bugs/overload/hub_that_is_upgraded_and_moved_at_once_fences_beside_the_old_one.py) fences wrongly too. Counting that as a move would make every upgrade with a hospital away wait for an operator. We have not built that.
