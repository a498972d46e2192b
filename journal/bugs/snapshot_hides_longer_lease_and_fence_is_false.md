# A snapshot hid a longer lease, and a fence was false

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** Two hospitals lengthened the lease to ten minutes, and one was cut off. The hub and the other site were rolled back without a reboot, and recovered alone. An erasure was called `fenced` while the absent hospital served its patient.

**The cause.** A site's witness compared only a mark that moves with loads. A disk that had taken no load since the snapshot passed for current, and so its word on the lease was believed.

**The fix.** The witness already had the head of the last acknowledgement or page. A disk whose own head is earlier is doubted (`site/src/recovery_log.rs`). A keeper's doubt also lasts until it has fetched its copies again. A hold on fences that a second recovery inherits covers hospitals that were removed during the first; a rule test showed that hole.

**What else was weighed.** Moving the mark with every page would add a sync of a second file to every request, and say no more than the head does.

**The cost.** A site that is rolled back together with the ledger says `records_missing` even if it had taken no load.

**The test.** `a_disk_that_lacks_the_witnessed_head_is_doubted_though_it_has_every_load`, and `lost_leases` in `crates/protocol`.
