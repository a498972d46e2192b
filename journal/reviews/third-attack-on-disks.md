# A third attack on a site's disks

A reader who had not written them attacked three fixes with real processes: [a site's own confirmations](../bugs/rot_with_a_lost_confirmation.md), [its witness](../bugs/records_lost_with_the_ledger_are_not_missed.md#a-rollback-in-place)
and [the newcomer who joins again](../bugs/unaware_newcomer_is_awaited.md). Nobody has attacked the two fixes below.

## A site and the ledger went back to the same moment

**How it showed.** A site took a load while the other hospital was down. Then its disk and the hub's were rolled back in place, with no reboot. The records were gone, and `records_missing` was false.

**Cause.** Both witnesses noticed. But no disk had a later head than the ledger, so no recovery began, and only a recovery turns a site's doubt into the flag.

**Fix.** The witness also keeps the signed head of the last load, and the site shows it in its hello. The leader weighs it like any other head that the ledger lacks, and halts.
No site's own head has diverged, so that recovery needs no operator if every member runs. The site does not take that head for its own, since its disk lacks the receipts that go with it.

**Tests.** `recovery::a_site_that_goes_back_to_the_same_moment_*`, and `recovery_log::tests::the_head_of_the_last_load_*` in `crates/site`. Both fail with the fix switched off.

**Cost.** A hello has one more field. The witness has 256 bytes.

**What is left.** After a reboot of that site, [every copy is lost](limits-without-a-fix.md#every-copy-is-lost-at-once). A site whose `data/` was empty dropped the head, until [a later fix](../bugs/witness_wiped_by_empty_disk.md).

## The confirmations were damaged together with the records

**How it showed.** A patient's records rotted, the ledger was lost, and `recovery-log/confirmed` had a flipped bit in that patient's place, or was cut off before it. The site said nothing.

**Cause.** A place that could not be read counted as free, and the witness still vouched for the disk.

**Fix.** The file's first place has the number of patients. A site that finds fewer doubts its disk, as after a reboot. A whole ledger ends that doubt, and a recovery turns it into `records_missing`.

**Test.** `confirmed::tests::a_file_that_has_lost_a_patient_*`, which fails with the fix switched off. Both scripts that showed it now pass.

**Cost.** An erasure writes that place too, with no sync. A kill between its two writes raises the doubt.

## What held

- An erased patient's place is cleared: at a running site, at one that was down, from a restored backup, with the ledger lost too, and when the file has each place twice. The witness has nothing of any patient. The audit passes.
- The site starts, takes loads and raises no flag when the file is missing, cut short, noise or flipped, and when the witness is missing, junk or a folder, or `/dev/shm` is full. On a full disk it starts after a reboot, and completes erasures.
- After each of 15 kills amid four clients' loads, the witness vouched for the disk. A loss of the ledger after the last raised no flag.
- A reboot of every node raises no flag. A reboot together with a lost ledger does, as documented. Writing off all ends it, and the next recovery does not bring it back.
- A site fills the file at its first start on the folders of two earlier builds, and then reports rot though the ledger is lost.
- A join that was cut short ends the wait of a restored hub when it is run again, and erasures wait for the newcomer until it has started.
- By reading: only the holder of a member's key can say that it has never run, since the link proves the key. That gains no more than a hello from an empty disk does.

Power was not really cut. Files were torn by hand, and the witness deleted.

By reading, a witness that is left on a machine which the site has moved away from vouches for the disk as it was then. The runbook now says to reboot that machine before the site returns.

## The changed tests

| change | verdict |
|---|---|
| `a_site_that_was_rolled_back_in_place_*` is no longer expected to fail | Its body is the same. It fails with the witness switched off. |
| The simulator's two expected failures became `seeds_that_once_failed_keep_every_promise` | The seeds and checks are the same. |
| The model demands the flag for every load that was acknowledged with the present disk | Stricter: it excuses only part of what it did. |
| The simulated newcomer says that it has never run | So does the real one. No check changed. |
| The witness's file has another name in the tests' clean-up | No check changed. |

The test of a rollback with a reboot fails with the witness switched off, and the test of rot when the saved confirmations are ignored. Each new unit test in `crates/site` fails when the line that it is about is switched off.
The simulator models neither the site's witness nor damage to the new file.
