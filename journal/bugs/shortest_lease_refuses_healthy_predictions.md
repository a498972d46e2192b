# The shortest lease refused healthy predictions

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** With a lease of 100 ms, a healthy federation refused about half its predictions.

**The cause.** An idle leader renews leases only every 150 ms.

**The fix.** `tamsin init` and the leader refuse a new lease under 500 ms.

**What else was weighed.** Raising `LEASES_MS` itself would make decisions that are already stored unsound.

**The test.** `a_lease_that_is_too_short_to_be_renewed_cannot_be_proposed`.
