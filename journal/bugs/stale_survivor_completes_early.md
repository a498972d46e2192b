# An erasure completed early on a ledger that was founded anew

**How it showed.** Two of three hubs lost their disks while the third was out of touch, so the ledger was founded anew from that hub's old archive.
An erasure was `complete` and `not_found` while its only holder was down.

**Cause.** Whether a ledger was restored was judged by the folder of the hub that happened to lead. The survivor's folder was sound, and it had not even restarted.

**Fix.** The ledger itself says so. Founding it from an archive that is not empty appends a `Restored` entry in the same transaction. A hub that has to cut its archive,
as after an external etcd was restored, notes that in a file first and then appends the same entry (`ledger/src/etcd/loss.rs`). An entry is durable, reaches every hub, and
deposes a leader that has noticed nothing. [The wait for every member](restored_hub_serves_fenced_patient.md) follows.

**Tests.** `hub_disks::a_ledger_that_is_founded_anew_*`, with `hub_disks::a_hub_that_caught_up_*` as its control.

**Cost.** Every refounding needs all members or an operator, even if nothing was lost. A hub that returns with an abandoned history causes one change of leader and the same wait.
