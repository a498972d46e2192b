# A mirror that returned lost a corrected date

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** The site and the ledger went back to a backup while the mirror was away, and another stay of the patient was loaded. When the mirror returned, its corrected value came back and its corrected date did not. Nothing was reported missing, and a limit on age erased the stay.

**The cause.** A join of two histories weighed each hour, but took the other copy's date only where it had none.

**The fix.** The join asks of each copy whether it would take the other's date from a load. If only one would, that decides. Otherwise the date is disputed: the patient counts as missing, and no limit touches them, until the date is sent again. A copy that may be an ancestor never wins.

**What else was weighed.** Dates could have the stamps by which [hours are ordered](../decisions/which-hour-is-newer.md). That is a second rule to keep right, and by it an old table that was sent while the mirror was away would beat the mirror's correction.

**The cost, and what is left.** Two corrections without a time, in two histories, raise `records_missing`.

**The test.** `test_a_mirror_brings_back_a_corrected_date_that_the_ledger_has_lost_too`, and the tests in `store/src/dates/`.
