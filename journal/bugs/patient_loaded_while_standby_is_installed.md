# A patient was loaded while a standby was being installed

**Found by.** An independent test of the sites' engine.

**How it showed.** A readmission arrived between the check and the site's reading of the new standby. Both succeeded.

**Cause.** The command's second check covered values, and not ids.

**Fix.** Both checks are the same. The site also [follows the ledger](standby_serves_patient_erased_elsewhere.md) afterwards.

**Cost.** One more look-up.

**Test.** `a_standby_goes_once_its_patient_is_erased_or_loaded_elsewhere` covers the site's part. Only the finder's script stages the race.
