# A standby missed its patient at a hospital that joined later

**Found by.** Our own reading of [the fix for other hospitals' numberings](standby_misses_its_patient_under_local_ids.md).

**How it showed.** A newcomer loaded the standby's file and erased one of its patients. The standby answered in the next outage.

**Cause.** The site kept only pseudonyms, and a newcomer's numbering gives the same id another.

**The first attempt.** The site removed its standby at each admission, and said so in its status until an operator installed it again. That was built and then dropped: a hospital that had done nothing would refuse predictions in the next outage, against promise 80.

**Fix.** Under `--ids local`, `standby.json` has the ids that name no system, encrypted with the site's secret. The site makes their pseudonyms in each new numbering whenever it asks the ledger.

**Cost.** Whoever has the site's secret can read the public ids, where before they could only test guesses. None is the federation's at the installation, and the file is removed once one turns out to be. A standby must have been installed by this release.

**Test.** `a_standby_knows_its_patients_in_the_numbering_of_a_hospital_that_joins_later`, which was run only with the fix. The bug's script failed before it and passes with it.
