# A copy of a PhysioNet file with a Japanese name outlived its patient's erasure

**Found by** an independent test of the fixes for partial input.

**How it showed.** `p000101のコピー.psv` and `Kopie_von_p000101.psv` were loaded as patients of their own.

**The cause.** The original's name was looked for only before a character that is neither a letter nor a digit.

**The fix.** A file is refused if its name begins or ends with another's, except within a number, and both have the same bytes.

**The cost, and what is left.** A copy that was edited, or is loaded without its original, still passes unless its name has a space or a known ending. `p1(1)` alone cannot be told from a Hong Kong number.

**The test.** `test_a_copy_of_a_patients_file_is_no_other_patient` in `tests/test_whose_stays.py`.
