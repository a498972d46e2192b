# A withdrawn batch was called cancelled

**Found by** a run of all tests, in which `test_a_batch_that_has_waited_is_judged_again` failed once.

**How it showed.** A stay's date was corrected while its batch waited. The approver was told that the draft had been cancelled and to send the list again, though nobody had cancelled it and a batch has no list to send. Nothing was erased.

**The cause,** from reading. Only the approval that itself withdrew a batch gave the true reason. The site judges its batches once more just after it has made one, and that look can come after the correction.

**The fix.** The office remembers from its trail which batches it has withdrawn, and every approval of one gets the same refusal.

**The test.** That test now approves twice, so that the second approval always finds the batch withdrawn.
