# A restore lost the erasure of a patient who had left a registry's list

**Found by.** An independent test of the privacy office's work.

**How it showed.** After every node was restored, the listed patients were requested again. One who had left the list was shown as erased, and was in the model.

**Cause.** Only the listed patients were compared with the ledger.

**Fix.** Those who have left, decided or not, are compared too. No later list will name them, so their requests go to the ledger again at once.

**What else was weighed.** Only refusing the decision would have left her unerased, and the office has no id of hers.

**Cost.** Their linked identifiers wait in drafts. The site remembers the decided departures.

**Test.** `test_requests_that_the_ledger_has_lost_are_trouble_until_the_next_list_makes_them_again`. The finder's script passes. The test was not run without the fix.
