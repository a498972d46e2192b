# The kept copy of a merged stay could not be sent again

**Found by** two independent tests of the fixes for stays and losses.

**How it showed.** Two linked charts each had a stay, and the office erased the wrong copy. After a lost disk, every row of the right copy was suppressed, and the alarm lasted. This came with the rule that keeps an erased stay out under linked ids.

**The cause.** Only the disk knew that this copy had been stored before the erasure.

**The fix.** For a missing patient, the load is tried both without and with such stays. They are taken only if that ends the loss, and then only those that the checksum needs.

**What else was weighed.** To take every such stay of a missing patient would bring back erased ones with any full resend. A note in the ledger of each spared copy would need every spelling of every linked id at the time of the erasure.

**The cost, and what is left.** The copy must come whole in one request, with or after the patient's other rows. Otherwise it is suppressed, and must be sent once more.

**The test.** `test_only_a_copy_that_an_erasure_spared_comes_back_after_a_loss` in `tests/test_erased_stay_stays_out.py`.
