# Renaming the system of `Patient.id` parted records from their links

**How it showed.** With `--fhir-id-system URI --system URI=site-1`, erasing a patient by any of her numbers was `not_found` while her stay was held.

**Cause.** The renaming applied to the links and not to the records. `--ignore-system URI` likewise took `Patient.id` out of the links.

**Fix.** The two flags are refused together unless they mean one system, and no flag takes `Patient.id` out of a link. Renaming the records too was rejected: a hospital that had used both flags would silently get a second copy of each stay.

**Test.** `fhir::no_flag_parts_a_patients_records_from_her_links` in the federation tests.

**Cost.** Records that were loaded so stay unlinked until their exports are loaded once more without that `--system`.
