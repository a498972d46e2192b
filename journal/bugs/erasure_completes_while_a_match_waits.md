# An erasure was complete while the patient's other chart waited in a draft

**Who found it.** Our own documents admitted it, and the list of known bugs counted it against the promise that nothing completes early.

**How it showed.** One hospital's chart had the patient's national number and no date of birth. It became a draft, the erasure was `complete` with a certificate, and those records stayed on disk without limit.

**The cause.** Completion looked only at the holders of the identifiers that the request had taken.

**The fix.** [The last two steps now wait](../decisions/what-keeps-an-erasure-open.md) for such a draft, and after an approval for the new erasure's holders.

**What it costs.** A person must decide before the certificate exists, and the 72 hours run meanwhile. A Python program that waits for `complete` must catch `ApprovalRequired`.

**The tests.** `last_steps` in `crates/protocol/tests/leader`, `doubtful_numbers::an_erasure_is_complete_only_once_the_draft_of_a_likely_match_is_decided` in the federation tests, and the simulator's `AheadOfDraft`.
