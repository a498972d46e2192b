# Records that rotted while their confirmation was lost were not missed

**How it showed.** `tamsin-lab simulate --seed 9049263` ended with "site-4 lacks the confirmed records of {a0}, and does not say so". It was one of two failures in 50,000 fresh seeds.
The model excused such a loss in every other seed. Once it no longer did, seed 3 showed it too.

**Cause.** The ledger confirms a load, and is then rolled back past it. A bit flips in one patient's records, and the site restarts before it has saved that loss.
What was confirmed was kept only in the ledger, in the records themselves and in the running site's memory, and all three were gone. An enrolled patient without records looks like a load that never finished.

**Fix.** A site saves what it has confirmed of each patient in `recovery-log/confirmed`, and waits for the disk before it answers the load. At each welcome it sets its records against that as well as the ledger, and gives the ledger back what it lacks.
So the site names the very patients, and a resend clears the flag. Each patient has one place in the file, which is overwritten, and zeroed when the patient is erased. A welcome fills in what the file lacks, as after an upgrade.

A note of damage in the store was the other idea. It would take every write that a crash has torn for a loss, and miss a file that has vanished.

**Tests.** `recovery::records_that_rot_while_the_ledger_loses_their_confirmation_*` in `crates/tamsin/tests/federation`, and `records_that_rot_*` in the simulator. Both failed before the fix.
The model now demands the flag for every load that was acknowledged with the present disk, whatever has rotted.

**Cost.** A load waits for one more sync; erasures do not wait for that file. It has 192 bytes for each patient, and a site keeps as much again in memory. Earlier releases ignore it.
It has no spare, since the ledger is its other copy. A site whose file has lost a patient [doubts its disk](../reviews/third-attack-on-disks.md).
