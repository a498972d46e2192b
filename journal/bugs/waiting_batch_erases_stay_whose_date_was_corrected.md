# A batch that had waited erased a stay whose date was corrected meanwhile

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A batch of old stays waited for a second person. The source corrected one stay's year, and the approval erased it all the same. In the console, a draft could also be approved after its limit was lifted.

**The cause.** The batch's ids were fixed when it was made, and nothing read the limit or the dates again.

**The fix.** A batch goes to the ledger only from a `Judgement` (`api/src/routes/due_stays.rs`), which reads the limit, the dates and what is missing at that moment. Loads with dates wait while one is held, so no correction is confirmed between the judgement and the request.
A draft with a stay that is not due is withdrawn, with `batch_withdrawn` in the trail, and the others get a new batch.

**What else was weighed.** Approving the rest of the draft would save a step. But the approver would then have approved another list than the one shown, and the batch's reference would not name its stays.

**The cost, and what is left.** An approval can get 409. Loads with dates wait while a batch is being requested or approved.

**The test.** `test_a_batch_that_has_waited_is_judged_again` and `test_the_console_says_that_a_batch_waits_and_lifting_the_limit_withdraws_it`.
