# A restored standby outlived its patient's erasure

**Found by.** An independent test of the fixes of loads, standbys and changes of model.

**How it showed.** A hospital restored the two files that the guide names. Its site then never noticed that another hospital had loaded and erased one of the standby's patients.

**Cause.** Our [earlier fix](standby_serves_patient_erased_elsewhere.md) kept the pseudonyms in a third file, and took a missing one for an empty list.

**Fix.** They lie in `standby.json`, under its checksum. A file without them keeps the checksum that it had.

**Cost.** d5d8d780 cannot read a standby that this release has installed.

**Test.** `a_standby_goes_once_its_patient_is_erased_or_loaded_elsewhere`.
