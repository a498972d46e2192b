# A recovery gave an addendum to a holder that was on time

**Who found it.** An independent test of the core under faults.

**How it showed.** Two identifiers were approved together. After a recovery, one's complete erasure counted the other too, and had an addendum.

**The cause.** Each order's person was written down before the later orders of its call were taken.

**The fix.** A later order's person replaces any part of it that the same call has listed.

**What it costs.** Erasures that an earlier release wrote can still gain such an addendum.

**The test.** `strangers::the_identifiers_of_one_approval_are_one_person` in `crates/protocol/tests/leader`.
