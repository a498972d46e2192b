# A returning holder destroyed records for a request that nobody had saved

**Found by.** An outside test of backups, at 0718e156. It had been [a lead](../decisions/a-request-is-saved-before-its-records-go.md).

**How it showed.** While the keepers were down, a holder returned and purged 100 patients. The hub and the asking site then lost their disks. The records were gone, with no erasure and no alarm.

**The cause.** A welcome listed what a holder owed without the receipts, which a connected holder saves before it purges.

**The fix.** While the keepers lack any request, each part of a welcome is preceded by the receipts for the purges that it lists. The site saves them ahead of its first batch.

**The test.** `a_returning_holder_saves_a_request_that_no_keeper_has_before_it_purges` in `crates/hub-rules/tests/leader/losses.rs`.

**The cost.** A holder that connects during a storm gets about 100 bytes more for each erasure that it owes.
