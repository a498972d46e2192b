# An erased patient became `not_found` when the holder lost its disk with the ledger

**How it showed.** The check of the promises emptied the ledger and the only holder's disk together. The new certificate of an erasure that had long been complete said `not_found`.
For one that had completed in the last second, or not yet, the status said so too.

**The cause.** That somebody had held the patient came back only with the receipt for the completion, and the certificate did not look at that.

**The fix.** The copy of a request travels with a receipt which says that its identifier was held (`Subject::Held`), and the status and the certificate both go by it.

**The test.** `an_open_erasure_whose_only_holder_lost_its_disk_with_the_ledger_is_not_called_not_found` in `protocol/tests/leader/copies.rs`.

**The cost.** About 50 bytes more for each erasure at every site, and a new kind of event that only a recovery writes.
