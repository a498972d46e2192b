# A limit erased one spelling of a stay whose date had been corrected

**Found by** an independent test of the new rules for stays.

**How it showed.** d5d8d780 had stored a stay twice, bare and padded, with a mistyped year. After the upgrade the padded feed corrected the date. A limit on age erased the bare copy, and the stay's further rows were suppressed.

**The cause.** A load gave its date to one of the stay's keys, and the limit judges each key by itself.

**The fix.** A date that changes is given to every stored spelling of the stay.

**The cost, and what is left.** Two copies whose dates differed before the upgrade keep them until one changes.

**The test.** `test_earlier_dates_and_padded_stays_are_guarded` in `tests/test_earlier_records.py`, on a folder that d5d8d780 wrote. It was written after the fix, and has not been seen to fail.
