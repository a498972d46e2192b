# A resend in pieces never ended the alarm after a stay's erasure

**Found by** an independent test of the privacy office's work.

**How it showed.** A restored site lacked a patient's second stay, and her first was then erased. Both were sent again, each in its own file, and `records_missing` stayed true.

**The cause.** The lost checksum covers the erased stay, whose hashes existed only during the load that had it.

**The fix.** While a patient's records are missing, their frame keeps one checksum for each erased stay that it has dropped. The lost checksum is also looked for without those.

**What else was weighed.** To refuse the erasure until the resend would keep an objection waiting. A hash for each row would serve any pieces, but would say far more about the erased values than the ledger's own checksum does.

**The cost, and what is left.** The erased stay itself must come in one piece.

**The test.** `test_a_resend_in_pieces_ends_the_alarm_although_a_stay_was_erased_since_the_loss`.
