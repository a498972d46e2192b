# A true duplicate was doubted once its chart was completed

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** A merge with a duplicate that had a wrong date of birth was followed, until a later version added the duplicate's sex. Release d5d8d780 still followed it.

**The cause.** The last word on a number counted as the moment at which a chart may have regained it. That word moves with any change of traits.

**The fix.** The last word counts only for a number that the ledger marks as once lost.

**The test.** [Its script](../tests/known_bugs/fixed/true_duplicate_is_doubted_once_its_chart_is_completed.py), which failed without the fix.
