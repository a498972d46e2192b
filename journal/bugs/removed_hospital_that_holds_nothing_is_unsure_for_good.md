# A removed hospital that held nothing was unsure for good

**Found by** an independent test of upgrades.

**How it showed.** A hospital with records of 6881317d was removed, and emptied its `data/`. Every later erasure named it as unsure, so `tamsin erase` and `tamsin verify` exited with 4.

**The cause.** [An earlier fix](records_under_an_untried_spelling_outlive_erasure.md) let a site end that doubt only while it missed no records. A removed site can neither load nor write off, so it misses them for good.

**The fix.** A removed site ends the doubt as soon as it holds no unexplained patient. If it gets a backup with such patients back, later erasures name it again.

**The cost.** Deleting counts as a write-off there. An erasure that completes while the disk is empty is sure, although a backup may have the patient under an untried spelling. A removed hospital that keeps its unexplained records is still named.

**The test.** `test_a_removed_hospital_is_unsure_only_while_it_holds_unexplained_patients` in `tests/test_earlier_records.py`, which was seen to fail.
