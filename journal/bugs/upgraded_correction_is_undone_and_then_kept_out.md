# A correction from before the upgrade was undone, and then kept out

**Found by** an independent test of the new rules for stays.

**How it showed.** Under d5d8d780 a table had corrected a date to an earlier day. Both tables were sent again after the upgrade. The first put the wrong date back, and the right one was then left out as replaced.

**The cause.** The earlier format says that a date was corrected, but not which one a table replaced. Only earlier days were guarded against.

**The fix.** A date that an earlier format marks as corrected changes only with a time or the sender's word, in either direction.

**The cost, and what is left.** A further correction of such a date needs `as_of`.

**The test.** `test_earlier_dates_and_padded_stays_are_guarded` in `tests/test_earlier_records.py`, on a folder that d5d8d780 wrote. It was written after the fix, and has not been seen to fail.
