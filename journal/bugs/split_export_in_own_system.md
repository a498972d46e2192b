# Two loads joined strangers by a number in the system of `Patient.id`

**How it showed.** A tester of the latest fixes found it. Without `--fhir-id-system`, and with the record numbers' URI declared the same as `site-1`, two strangers who had had one number came in two loads. Erasing one erased both.

**Cause.** [The check across loads](split_export_joins_strangers.md) left out every number in the system of `Patient.id`.

**Fix.** Those are checked like any other.

**Test.** `fhir::a_number_in_the_system_of_patient_id_is_doubted_across_loads_too` in the federation tests.

**Cost.** In that setup, a new Patient is also doubted if the hospital's index has linked its record number to an older one that the Patient does not carry. See [what remains](split_export_joins_strangers.md).
