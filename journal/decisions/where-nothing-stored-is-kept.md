# Where "nothing stored" is kept

**The problem.** A site whose load was refused may [attest that it stored nothing](a-holder-that-stored-nothing.md). That knowledge lay in two places that forget: the process, and one entry of the ledger.
After a restart the erasure said `erased` for `not_found`. After a lost ledger the certificate got a false addendum, which a run of the promise check met 17 times for one patient.
Reading the code showed two more cases, and the first then failed on real processes:

- The keepers were told that a patient *was held* as soon as any roster had her. If the ledger then lost the enrolment while the erasure was open, it said `erased`, with no holder at all.
- A welcome added her to the site's saved roster. The site would give that back to a ledger that had lost the enrolment, and turn up as a late holder.

**The rule.** The knowledge is kept only where no restore can bring back an old copy of it, and any sign of records overrules it. Until the attestation that is the machine's memory, and from then on the keepers.
Wherever it is missing, the site is a holder. So every failure errs towards naming a holder, as before.

All options were argued, and only the chosen ones were built.

| for the restart | verdict |
|---|---|
| Infer it: the disk is current, and its roster lacks her | This reads absence as proof. A restored disk becomes current again without regaining the notes that it lost, and a damaged note reads as none. A site that wrote and was restored would deny her. |
| Note each enrolment on the disk first | An old copy has that note and lacks the one that cancels it. The witness moves only when a load is confirmed, so it would not always show that. It would also double the notes of every load. |
| Write a second ledger entry before the records | Every first load would pay a round trip, and it would still be unknown whether the write followed. |
| **Keep the set in a file beside the witness** | Built. It is written before an enrolment is sent, and again before a load is let through. It is in memory, so there is no sync, and it is deleted while it is empty. |

The next process drops that set if its disk may be old. It also drops it unless the run that joined the ledger last is one that the file names, since the site may have written on another machine meanwhile and gone back.
A process whose clock leaps now drops it too. Before, a machine that was resumed from a snapshot would have gone on believing it.

| for the lost ledger | verdict |
|---|---|
| The site takes her off its roster during the recovery | That fails if the ledger kept the erasure, if the site is left out, or if it was rebooted. |
| Open no addendum for an unconfirmed enrolment until the site attests | A true late holder comes back unconfirmed too, and its addendum would show only once it was over. |
| A receipt, and the ledger alone believes it | A rebooted site would attest in the ordinary way. The certificate would have a holder, no addendum and `not_found`, which the verifier rightly refuses. |
| **A receipt, of which the welcome reminds the site** | Built. The site signs the claim again, even with an empty disk, so no certificate changes its shape. If it attests in the ordinary way after all, it gets its addendum then. |

The ledger takes such a receipt back only in a halt. At any other time it may have lacked the erasure, and let a load through.

**An enrolment alone no longer says "held" for good.** The keepers get `OnlyEnrolled` for it, with the site. If the ledger loses the enrolment, she still counts as held unless that site names her as unwritten in the recovery.
Our first version inferred that instead, from a site that had no unknown loss and gave back a roster without her. It passed 3,000 seeds, but two tests of the rules failed, and they were right.
A site can write, die before it confirms, lose its disk, and catch up with a whole ledger that is lost only later. It has no unknown loss, and it did hold her.

**Another wrong guess.** The file was first named like the witness, with an extension. Files of that shape are the locks of audits, which we saw only by searching for the witness's other users.

**What remains** is [the reboot](../../docs/limits.md#a-site-reboots-during-a-patients-first-load) before the attestation. A run on another machine [joins before it writes](../bugs/site_that_wrote_on_another_machine_says_not_found.md).

**The tests.** Three scripts failed before the change: [the restart](../../tests/known_bugs/fixed/restarted_site_counts_as_holder_of_nothing.py), [the lost attestation](../../tests/known_bugs/fixed/lost_attestation_of_nothing_gives_an_addendum.py) and [the lost enrolment](../../tests/known_bugs/fixed/lost_enrolment_of_nothing_says_erased.py).
[Tests of the rules](../../crates/hub-rules/tests/leader/unwritten.rs) check each reason to stay a holder. The simulator now carries the set across restarts, and its unchanged judge checks every claim and every unenrolment against the loads that were let through.
