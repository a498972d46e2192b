# A purge that was held is dated too early

**This bug is fixed.** A purge that waited is now dated by the entry that ended the wait, and its certificate shows that entry.

**How it showed.** The chaos test `hospitals_that_number_their_own_patients_keep_every_promise` broke `never-early` once, on a starved machine.
After a recovery that left a hospital out, an erasure had a `purged_at` from before hundreds of lookups that had found it unpurged. Times are in seconds.

| time | what happened |
|---|---|
| 442 | Id A is erased and complete. |
| 470, 486 | Late links join A to B, for which no records were loaded, and to C, which hospital 2 holds. Both wait in drafts. |
| 517 | B is requested. It is fenced, and its purge waits for C's draft. 378 lookups show no `purged_at`, and the last of them begins at 541.2. |
| 541.3 | C is requested by name. |
| 542.628 | C is purged, by the date that it reports from then on. That ends B's wait. |
| 543.1, 543.9 | Hospital 3 goes down, and the ledger is put back to its backup. No client has seen either purge. |
| 554 | The recovered ledger reports 542.628 for C, and 518.126 for B. |

**The wrong guesses.** We suspected the recovery: that `kept_steps` had kept a purge which the lost history took back, that `steps_to_adopt` had moved an older purge
up to the acceptance, or that beginning an era under every leader had let a stale account win. C's lookups made all three needless. Both purges were taken
before the hospital went down, and the recovery gave them back as they were. The same date appears in a scripted history that loses nothing.

**The cause.** `take_last_steps` decides *whether* an erasure is purged from every chart that may be the patient's. But `newly_purged` takes the *date* from the erasure's own
identifiers alone: their holders' last attestation, or the acceptance if there is no holder. So B became purged at the right moment, with a date 24.5 seconds
before the patient's records left hospital 2. With a draft that an officer approves after a week, the date is a week early. That breaks `purged-at`, and `gone` for whoever reads the date later.
No state is reported early, and no record outlives its erasure.

**The judge stays as it is.** It believes a date that no client saw before the loss only if no later lookup found the erasure unpurged. This date was false, so it was right
to refuse it, though the promise that it named is not the one that broke.
The simulator checked when a purge is taken, but did not compare its date with the wait, and so never saw this.

**The options.**

| option | verdict |
|---|---|
| Date a held purge by the entry that ends the wait, in the state alone. | A certificate derives `purged_at` from its holders' signatures (`proven_times`), so it would contradict the status. |
| Also put that date in the certificate's `reported_times`. | A verifier refuses those unless the ledger has lost entries, and would call the erasure `recovered`. |
| Have the judge believe such a date. | It would hide a wrong answer. |
| Date it by that entry, and have the certificate show the entry, signed by the hub as `first_fence` is. | This is the fix. Only such certificates have the new format. |
| Date *every* purge by the entry that takes it. | It needs no record of who waited. But a purge is also taken late after a halt, or when a large list is judged in steps, and earlier verifiers would refuse all those certificates, although their dates are true. |

**The rule.** It begins at `Vocabulary::THIRD`, so stored erasures keep their dates. A wait that outlasts the upgrade gets the new date. It covers every kind of `Hold`. After a cancelled draft, or a wait for the keepers,
the early date is true of the records. But clients have been told since then that there was no purge, and the judge would refuse that date too.
An erasure notes in `purge_waited` that it was held, since a hold is forgotten when it is released, and a large release is judged only in later entries. The identifiers of one request share the verdict.
If the holders' last attestation is itself in the entry that takes the purge, the two dates are one, and nothing is added.

**A case that the first design missed.** While a roster is unknown, no erasure gets as far as being held. A linked chart can be purged meanwhile, later than the erasure's own holders. So a purge also counts as having waited
if any chart that may be the patient's was purged after its own date. That is looked up only for a purge that is taken later than its own date, so a storm does not pay for it.

**The certificate.** `end_of_wait` is the entry's header with its proof of inclusion. The hub signs its index together with the remainder, under a new label, so an issuer can neither move it nor leave it out.
`purged_at` is the time of the latest among that entry and the holders' purges, so leaving out an early purge still only makes it later. The binary encoding knows fields only by their order, so format 6 always has `first_fence` and `supplement` too.
Times from a lost ledger still come in `reported_times`, and outrank the proven ones. An addendum waits for no hold, and keeps its own times.

**What stays.** A purge that waited only for an unknown roster keeps the date of its last holder. That date is true of the patient's records, but clients saw no purge for a while after it.

**The tests.** `crates/hub-rules/tests/leader/purge_dates.rs` has a history for each hold but the keepers', one of them in the shape of the chaos run. `crates/proof/src/certificate/wait_tests.rs` has the keepers' hold, the forgeries and the upgrade.
The simulator demands that an erasure which stayed unpurged after its own holders had purged is dated by the entry that purges it. The planted bug `held-purge-dated-early` shows that it notices.
