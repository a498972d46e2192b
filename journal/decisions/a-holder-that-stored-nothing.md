# A holder that stored nothing

**The problem.** A patient's first load waits for the keepers, and her erasure overtakes it. She is on the hospital's roster, so the erasure waited for that hospital and then said `erased`, though nobody ever had a record of her.
[The earlier fix](../bugs/refused_load_makes_hospital_a_holder.md) takes a refused load's patients off the roster, but an erased patient must stay on it, since certificates prove their holders from the rosters.

| option | verdict |
|---|---|
| Let the site take an erased patient off its roster | The ledger would have to undo a debt that six of its tables record, and a version that may already have been published for it. A roster from after a request would also stop showing whom the request found. Not built. |
| Have the leader hold the request until the waiting load is refused and taken back | The leader knows that such a load has not written. But the wait needs a bound, after which the answer is wrong again, and it delays the patient's real holders. Not built. |
| A new kind of attestation, with a new format of certificate | The earlier page expected this, and put the fix off for its cost. |
| **An ordinary attestation whose work is a reserved digest** | Built. |

**The choice.** An attestation already signs a digest of the checkpoints that a purge retired, and a certificate already carries a bare digest if the ledger had no room for the list. So "I stored nothing" is a digest in a domain of its own,
which no list can have (`Work::nothing_stored`). No message, event or certificate changes its shape, and no earlier ledger has that digest, so each replays as before. The site still takes every step of a holder.
Only the outcome and the list of holders leave it out, and the verifier checks its signature on that claim like any other.

**Who may say it.** At first only the process that made the enrolment, and that never let a load of the patient write. The hub disregards the claim if the site has ever confirmed records of the patient.

**Two wrong guesses,** both caught by reading before the first run.

- The site's saved roster looked like the proof that nothing was written. But a welcome adds every patient whom the site owes an erasure to that roster, so one broken connection would have lost the knowledge. A patient now leaves the set of the unwritten at the moment that a load is let through.
- It looked enough to change the outcome. But the receipt of the completion named the site as a holder. After a lost ledger and a restart, the site would attest in the ordinary way, and the certificate would have had a holder, no addendum and the outcome `not_found`, which the verifier refuses. Receipts now leave the site out, so it would get an addendum.

**What remained** is [fixed](where-nothing-stored-is-kept.md), but for a reboot. A site that restarts between the enrolment and its attestation counts as a holder. Its disk then has the same bytes as an old backup of a site that did write, and died before it confirmed. Saying `not_found` there would be the worse error.
[An outside test](../reviews/outside-test-of-lists.md) found that this argument holds only after a reboot, since a site's witness in memory otherwise shows that its disk has not gone back.

We also rolled the ledger back after the completion, to three moments, each with and without a restart of the site. All six certificates verified and said `not_found`.
In the two runs whose ledger kept the enrolment and lost the attestation, the site purged again and got an addendum, as any hospital does that turns up in a recovery. No receipt records the claim, so that errs towards naming a holder.

**The simulator** failed about 2 seeds in 1,000 once this had landed. Such an erasure has found nobody, so it rightly waits while another hospital cannot say whom it has lost, but the judge took everybody on a roster for held.
It now leaves out those who are attested as never stored. In return it checks each such claim against the loads that it has let write (`DeniedWritten`).

**The test.** [A script](../../tests/known_bugs/fixed/erasure_overtakes_a_first_load_and_says_erased.py) on real processes checks the statuses and the certificates of a patient whom nobody held, and of one whom only another hospital held.
