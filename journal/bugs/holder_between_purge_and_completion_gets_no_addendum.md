# A holder that a draft brought in after the purge got no addendum

**Found by.** An outside test of proofs.

**How it showed.** An erasure was purged and waited only for a lease. A link then led to a chart at site-2, and its draft was approved. The status, the export and the certificate kept a `purged_at` from a time when site-2 still had the records, and said nothing else.

**Cause.** A later request amended an earlier erasure only if that had ended as `not_found`. So the same happened to an erasure that was complete as `erased`, which the finder had not tried.

**Fix.** When a request or a link joins identifiers, each of them that is purged gets an addendum for every holder of the others that has yet to purge (`amend_those_purged`). The rule begins with the fourth vocabulary, so earlier ledgers replay as they did.
For those, a new certificate names the holder and says that it deleted its records only after the purge. That also corrects [the purges that 58204880 dated too early](held_purge_is_dated_too_early.md).

Our first version also amended for requests that a recovery had brought back, and an old test showed that a recovery then adds an addendum which the lost history never had. Those are now left to their receipts.

**Cost.** Approving the draft of an erased patient's later chart now opens an addendum, with its two webhooks, its alert and its line in the export. Hubs keep addenda in memory, one for each earlier identifier of the person.

**The simulator's judge** excused an open erasure from its purge while any addendum was unpurged. It now excuses it only for an addendum of the erasure's own identifiers, as it already did for a complete one.

**Tests.** `crates/proof/src/certificate/holders_tests.rs` has an open and a complete erasure, and ledgers of two earlier vocabularies. `tests/test_holders.py` runs on real processes.
