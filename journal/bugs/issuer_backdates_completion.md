# An issuer could backdate a completion

**How it showed.** An erasure waited 15 seconds for a hospital whose roster was unknown. Another hospital signed a certificate that dated its completion before that wait, and `verify --strict` accepted it.

**The cause.** No entry of the ledger says of itself that it completed an erasure. The verifier took any entry that was no earlier than the other steps.

**The fix.** The hub already signed what is left of the person, in every certificate. That signature now also covers the completing entry.

A certificate from before still verifies, for what it proves: that the erasure was complete by the last entry under its head. Its own time of completion is listed as the issuer's word.
`--strict` refuses it, since a true one cannot be told from a backdated one. Fetching it again gives one that passes.

**The tests.** `an_issuer_cannot_name_another_entry_as_the_completion` and `a_certificate_of_an_earlier_release_proves_only_that_it_was_complete_by_its_head`, in `crates/proof`.

**The cost.** The file's layout is unchanged, but an older `tamsin verify` refuses the new signature.
