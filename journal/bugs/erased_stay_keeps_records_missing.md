# An erased stay kept `records_missing` true

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** One stay each of 500 patients was erased, and the site lost its disk just after the 202. A full resend, which lacked those stays, did not end the alarm.

**The cause.** The ledger's checksum of each patient lost the stay only when the site reported its rewritten frame, some time after the reply.

**The fix.** The reply waits until the frames are rewritten and the ledger has their checksums.

**What else was weighed.** The request could carry the new checksums, which would leave no gap at all. But they would then be confirmed before any disk had them.

**The cost, and what is left.** A stay's erasure is acknowledged later by one write of its patient and one of the ledger. It waits five seconds at most, so that no disk holds up the reply. If the disk is lost before that write, the alarm still needs a write-off.

**The test.** `test_a_stay_that_was_erased_just_before_a_loss_need_not_be_sent_again`.
