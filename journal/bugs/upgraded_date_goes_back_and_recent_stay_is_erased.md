# A date from before the upgrade went back, and a recent stay was erased

**Found by** an independent test of the new rules for stays.

**How it showed.** d5d8d780 had stored a stay from a dated table. After the upgrade an older table without a time gave it the year 2002, and a limit on age erased it.

**The cause.** The earlier format has notes only of corrected dates, so all others counted as sent without a time.

**The fix.** Such a date counts as stated at its stay's latest time, which that format did keep.

**The cost, and what is left.** That time may be the arrival of a correction, so some dates are guarded that need not be.

**The test.** `test_earlier_dates_and_padded_stays_are_guarded` in `tests/test_earlier_records.py`, on a folder that d5d8d780 wrote. It was written after the fix, and has not been seen to fail.
