# A cancelled draft deleted the standby

**Found by.** An independent test of the fixes of loads, standbys and changes of model.

**How it showed.** A list with one of the standby's ids waited as a draft, and was cancelled. The standby was gone all the same. So it was after a request for that number in another system.

**Cause.** Our [earlier fix](standby_serves_patient_erased_elsewhere.md) removed the standby before the request was ruled on, and compared numbers without their systems.

**Fix.** The site compares pseudonyms, at the moment at which it gives a request to the ledger.

**Cost.** A standby that d5d8d780 installed has no pseudonyms, and must be installed again. Only the site's log says why a standby has gone.

**Test.** `a_standby_goes_once_its_patient_is_erased_or_loaded_elsewhere`.
