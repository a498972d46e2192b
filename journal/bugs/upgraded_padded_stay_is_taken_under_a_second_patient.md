# A padded stay from before the upgrade was taken under a second patient

**Found by** an independent test of the new rules for stays.

**How it showed.** A whole stay with a padded id was stored under Bob although d5d8d780 had stored it under Anna. Anna's own next load was then refused.

**The cause.** The hash by which a site knows a whole stay's owner no longer covers padding, and earlier frames have the hash with it.

**The fix.** A load looks for an owner under both hashes.

**The cost, and what is left.** A copy with other padding than the stored one is still not recognised, as in d5d8d780.

**The test.** `test_earlier_dates_and_padded_stays_are_guarded` in `tests/test_earlier_records.py`, on a folder that d5d8d780 wrote. It was written after the fix, and has not been seen to fail.
