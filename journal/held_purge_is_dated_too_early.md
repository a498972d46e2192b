# A purge that was held is dated too early

**This bug is open.**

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
to refuse it, though the promise that it named is not the one that broke. The chaos test can fail in this way again, if a wait ends just before a ledger is lost and a hospital is left out.
The simulator checks when a purge is taken, but does not compare its date with the wait, and so never saw this.

**The options.**

| option | verdict |
|---|---|
| Date a held purge by the entry that ends the wait, in the state alone. | A certificate derives `purged_at` from its holders' signatures (`proven_times`), so it would contradict the status. |
| Also put that date in the certificate's `reported_times`. | A verifier refuses those unless the ledger has lost entries, and would call the erasure `recovered`. |
| Have the judge believe such a date. | It would hide a wrong answer. |
| Date it by that entry, and have the certificate show the entry, signed by the hub as `first_fence` is. | This is the fix. It changes the certificate's format, which needs its own tests against earlier verifiers, and is yet to be made. |

The new rule must begin at `Vocabulary::THIRD`, so that stored erasures keep their dates. It should cover every kind of `Hold`. After a cancelled draft, or a wait for the keepers,
the early date is true of the records. But clients have been told since then that there was no purge, and the judge would refuse that date too.
The simulator should then demand that a purge which waited is dated no earlier than the end of the wait.

**The tests.** The two that call `require_the_date_of_the_last_purge` in `crates/hub-rules/tests/leader/open_bugs.rs` are strict expected failures. One approves a draft, and the other has the shape of the chaos run.
