# A recovery without one of two hospitals denied its request

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** One of two hospitals acknowledged and fenced an erasure while the holder was down. The hub's disk was lost, and the holder recovered alone. The erasure got 404, and its patient served.

**The cause.** `--without` ended a halt whoever was left out, although those hospitals could have the only copies.

**The fix.** The halt lasts while those left out, and those that cannot vouch for their disks, are half the hospitals or four (`protocol/src/hub/recovery/left_out.rs`). Each status names them. The only decision that a halted ledger takes is their removal. A site that a quota stops after it has given its copies back does not count as away, nor does a newcomer which says that it has never run.

**What else was weighed.** Demanding a second copy before the 202 would let one of two hospitals stop the other in every outage, and not only after a lost ledger. Ending the halt and refusing answers route by route was designed and dropped: the ledger would go on giving erasures new times, and each route would need its own check.

**The cost.** A federation of two cannot recover without the other hospital, except by removing it. Nor can one of three if a second machine was rebooted. Tests that used such a recovery only as their set-up have more hospitals. Certificates gain no field, since no erasure completes until the removed hospital has run again.

**The test.** `left_out` in `crates/protocol`, and `test_an_acknowledged_request_that_returns_keeps_its_deadline_though_somebody_has_asked_again`.
