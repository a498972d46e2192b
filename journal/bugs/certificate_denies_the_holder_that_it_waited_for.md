# A certificate denied the holder that its erasure had waited for

**Found by.** An outside test of proofs.

**How it showed.** A patient's second chart waited in a draft, and her erasure stayed open until that was approved and site-2 had purged. The certificate then said that she was "held by site-1 and no other", and passed `--strict`. Nothing in it led to site-2.

**Cause.** An approved draft is a request of its own, and never joins the person that the ledger fixed for the first request. The last steps of the erasure followed the links and waited for it. The certificate read only that fixed person.

**Fix.** The hub works out the erasure's *further holders* from the same links that the last steps follow, and the certificate names each with its own signature ([the decision](../decisions/one-account-of-holders.md)).
The rosters prove something only of the request's own identifiers, so the verdict says "and no other" only if nothing else is known or pending. For a certificate of format 6, which cannot name what it waited for, `verify` says so.

**Cost.** These certificates have format 7, which earlier verifiers refuse. So has every certificate whose purge waited.

**Tests.** `crates/proof/src/certificate/holders_tests.rs`, which also changes every field in turn, and `tests/test_holders.py` on real processes.
