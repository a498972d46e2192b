# One refused request withheld old certificates

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** With two of three hospitals down, one new request got 503. From then on so did the status and the certificate of an erasure that every keeper had long saved.

**The cause.** Every report waited for the ledger's latest step, whichever erasure it was about.

**The fix.** The leader notes which erasures a lookup or a certificate names. If each is complete within what a quorum has saved, has no addendum, and cannot have been changed by an unsaved link or request, the answer goes out at once (`protocol/src/hub/recovery/saved.rs`).

**What else was weighed.** Answering from a snapshot of the state as the keepers have it would cover lists too, but it would hold on to old rows for as long as the keepers are down, and say 404 of a request that is being carried out.

**The cost.** Lists, open erasures and lookups of more than 200 still wait for the latest step. [A new leader](new_leader_without_keepers_withholds_old_certificates.md) needed a further fix. A certificate may be signed under a head that no quorum has saved, though all that it proves is saved.

**The test.** `what_a_quorum_has_saved_is_still_reported_after_a_request_that_none_could_save`.
