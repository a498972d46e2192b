# A departure whose erasure was complete read "Erasure requested"

**Found by.** An outside test of the console.

**Cause.** A departure said only whether the ledger has an erasure of the patient.

**Fix.** It also says whether that is complete with nothing left (`is_complete`), and the console then shows "Erased".

**Cost.** Listing departures looks their erasures up as well.

**Test.** `test_a_departure_whose_erasure_is_complete_reads_as_erased` in `tests/test_console_accounts.py`.
