# Hubs that were rolled back in place served a fenced patient

**How it showed.** An erasure was fenced. The hubs' disks then went back to a snapshot, in place, while every site that saw the erasure was down. The other sites served
a version that saw the patient, until one of those was back. They also stored the patient's records again, and did not know the drafts that the lost entries had.

**Cause.** A rollback in place leaves the disk as a restart would have found it earlier, so the hubs took it for a restart. After a restart they go on without a hospital that is down.

**Fix.** A hub can read its machine's memory as well as its disk.

1. Each hub notes the end of its archive in a *witness*, a file in `/dev/shm`, before anybody can learn of an entry (`ledger/src/witness.rs`). It is *intact* if its archive matched that file when it started.
   A file that is missing, torn or ahead of the archive leaves it not intact, and so does a cut. That is noted in the file too, so no restart ends the doubt. Only a ledger whose survey has ended, or that has halted, does.
2. A survey may end without some member only if the hubs vouch for the ledger. Otherwise it waits like [that of a copy](restored_hub_serves_fenced_patient.md), until all are heard or left out, or the missing word arrives.
3. To vouch takes the last leader, any that led in a survey which this cold start cut short, and a majority. Each must be intact, and have archived the entry that began this survey, which no word from before a rollback can have.
   A lost entry that was acted on is either the last leader's, or follows a lost claim to the lead. So a new leader now waits until a majority has archived its claim. On an external etcd one hub can lead alone, so there all must vouch.
4. One of three hubs can sleep through a rollback of both the others, and would then lead with no survey. So after four seconds out of touch it holds its writes, and starts cold unless all three soon say that they are intact.
   The others [see to it](quick_rollback_goes_unnoticed.md) that so long passes.

Two earlier rules stay, for a hub that is resumed with its memory. Once a survey has missed a member, new leases cover only later versions. And nothing is served or loaded while at least half the members, and more than one, are unheard.

**Tests.** `recovery::*rolled_back*wait*`, `recovery::a_hub_that_was_emptied_*`, `recovery::the_wait_after_a_reboot_*`, `hub_disks::a_cold_start_without_a_site_*` and `hub_disks::a_hub_that_slept_*` use real processes.
`doubts` in `crates/protocol/tests/leader` and the tests in `witness.rs` check the rules. The simulator no longer releases any promise after a rollback in place.
Five tests need the hub to go on from an old ledger unawares, and now roll its memory back with its disk. One needs an emptied hub to pass for new, and now reboots it.

**Cost.** With a hospital down, nothing is served or acknowledged after a cold start that follows a reboot of the last leader or of most hubs, or while the last leader is down, until `tamsin recover --without`.
The same holds at the first start of this release, in a container with a `/dev/shm` of its own, and for a founder that has never started.
A takeover needs a majority of the hubs themselves, caught up, and one more exchange with them. Three hubs that lose their quorum for four seconds resume up to half a second later, or start cold if one is still down.
Each entry costs two system calls more. The hubs' statuses in etcd and their snapshots have a new field.

**What it assumes.** A hub finds the same `/dev/shm` at every start until a reboot, and nobody restores that.
Two losses still cannot be told: [a hub that is resumed with its memory](../reviews/limits-without-a-fix.md#a-hub-is-resumed-from-a-snapshot-of-its-memory), and [every entry lost together with a reboot](../reviews/limits-without-a-fix.md#the-hubs-have-lost-every-entry-and-their-memory).

**What failed.** We made `Fence` wait for the signatures of half the members. But then hospitals that hold nothing of a patient can put off a fence for good, which [was a bug of its own](two_sites_put_off_every_fence.md).
`wait_for_all_sites = true` waits after every cold start. It is safe, but as a default it would let one dead hospital stop all predictions whenever the hubs' processes restart.

**The outside check, after the fix.** Three runs with a debug build and chosen faults found no violation. Each had `roll-back-past-request` and `roll-back-past-completion`, which broke promises before.
Each ended as incomplete, since some promises need faults that it left out.

| seed | hubs | faults | requests |
|---|---|---|---|
| 62001 | 3 | 10 | 103,409 |
| 62002 | 1 | 8 | 124,230 |
| 62003 | 3 | 19 | 101,252 |

The simulator kept every promise in the 30,000 seeds from 7,100,000. It models only whether the hubs can vouch, and not each hub's witness. In chaos, every second `restore-ledger-unseen` is now a rollback in place.
