# An erasure reported two times of acceptance

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** One of two hospitals took a request. The ledger was recovered without it, and the other took the same request. `accepted_at` changed when the first returned.

**The cause.** Each of two hospitals is a quorum, so both histories reported their own times.

**The fix.** [The halt lasts](recovery_without_one_of_two_denies_its_request.md) while those left out may have the only copy, so no second request is taken. If that hospital is removed instead, no era begins until it has returned, and its times then stand. Our first version began an era at the removal, and the test below caught that.

**The cost.** After such a removal, the time can still be reported twice.

**The test.** `test_an_acknowledged_request_that_returns_keeps_its_deadline_though_somebody_has_asked_again`.
