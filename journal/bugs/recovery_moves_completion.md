# A recovery moved the times of a complete erasure

**How it showed.** A complete erasure was later linked to an open one. After a recovery it waited for that one too, and its `purged_at` and
`completed_at` moved.

**The cause.** Persons were resolved in the order in which requests returned. A later request's person lists the earlier erasures, and claimed those
that had no person yet.

**The fix.** Persons are resolved in order of position. The chaos test's judge had stopped comparing `purged_at` after a lost ledger. It now compares
it between recoveries, and across them for every erasure that was seen complete three seconds before the loss.

**The test.** `causes::a_complete_erasure_does_not_come_to_wait_for_the_person_of_a_later_request` in `crates/protocol`.

**What it cost.** The leader sorts the unresolved erasures for each entry that resolves some.
