# A stay that d5d8d780 stored under two patients got no draft

**Found by** reading, in an independent test of the fixes to stays.

**How it showed.** After the upgrade, erasing one of the two patients opened no draft of the other's copy, unless the stay had been sent again.

**The cause.** Only a load told the audit trail of such a pair.

**The fix.** At each start, before any purge, the site looks for likenesses that d5d8d780 noted and two patients share. It gives the trail those pairs.

**The cost, and what is left.** Those patients' frames are read once more at each start. Releases before d5d8d780 noted no likeness, so their stays are recognised only once both are sent again.

**The test.** `test_a_stay_that_was_stored_under_two_patients_gets_a_draft` in `tests/test_earlier_records.py`, which was seen to fail.
