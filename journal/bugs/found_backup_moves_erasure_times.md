# A backup that turned up gave a complete erasure new times

**This was fixed by [addenda](../decisions/a-completion-never-changes.md).** The rest of this page is as it stood before. It breaks [promise 7](../../scripts/promises/promises.md), and the state steps back from `complete` to `fenced` meanwhile. No patient is left anywhere.

**Who found it.** A tester of the core, with `scripts/promises` (seed 64002, the `mlp` learner, one hub). After `lose-ledger-and-site` and then `restore-site`, one erasure's `purged_at` and `completed_at` were nine seconds later than before.
Its `accepted_at` and `fenced_at` stayed. That run's record was not kept. These steps give the same change on real processes:

1. Back up a site that holds the patient.
2. Empty that site and the hubs, and recover. Do not send the patient's records again.
3. Erase the patient, or an identifier that is linked to theirs. The erasure completes without that site, which has truthfully vouched that it holds nobody.
4. Restore the backup. The erasure is `fenced` until the site has purged and attested, and is then complete with the times of those steps.

**Cause.** The backup really brings the patient's records back onto a disk, at a hospital that the erasure never waited for. The site shows a head of the lost history, and so may give back its roster.
`Erasures::enrol` then makes it a holder, and opens the erasure again. After an ordinary restore the ledger already has that hospital's attestation, so the site purges again and no time changes.

**What was tried.** We had the leader refuse a returning roster's patients whose erasures are complete, so that the site would purge them as after an ordinary restore. The times then stay.
But the outcome stays `not_found` for a patient who was held, and the certificate lacks a holder, both for good. That breaks promises 8 and 45, and leaves no proof that the hospital deleted anything.

**Why no rule keeps every promise.** When the erasure first completes, nothing that runs knows that this hospital held the patient. It looks like one that never did, so the erasure cannot wait for it.
Once the backup turns up, a certificate that names every holder needs that hospital's signature, which is later than the first `purged_at`. So either a holder is left out, or the times change,
or `purged_at` is earlier than the last holder's signature, which is what it is defined as. We keep the answer that is true of the records. A certificate that was fetched earlier still verifies.

**Test.** `recovery::an_erasure_keeps_its_times_when_a_holder_turns_up` in `crates/protocol/tests/leader` is expected to fail on the times. With the rule that we tried, it fails on the outcome instead.
