# An erased stay with an accent returned in capitals

**Found by** an independent test of the second fixes for stays and models.

**How it showed.** The stay `Göt-1001` was erased, and the site stored it again as `GÖT-1001`. So it did with `Стац-1001`, and with `Ab-01001` as `AB-1001`.

**The cause.** The search for other spellings changed only ASCII letters, only the first eight, and never together with the zeros.

**The fix.** A load folds the id that arrives, and tries three usual spellings of that with each count of zeros. An id that is written in any other way is erased together with its folded form, as [an alias](../decisions/a-stays-aliases.md).

**The tests.** `test_other_capitals_and_zeros_bring_no_erased_stay_back` and the test after it in `tests/test_erased_stay_stays_out.py`.
