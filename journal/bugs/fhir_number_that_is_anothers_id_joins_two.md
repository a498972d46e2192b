# A number that was another's `Patient.id` joined the two

**How it showed.** With `--fhir-id-system site-1`, a newborn whose chart carried her mother's record number was erased with the mother.

**Cause.** The check ran only without that flag, and `Patient.id` was no part of the search for shared numbers.

**Fix.** `Patient.id` is an identifier like any other, whatever the flags. If a stranger carries it, the export is refused. It is not merely left out, because it also suggests that `Patient.id` is no record number.

**Test.** `fhir::a_number_that_is_anothers_id_joins_nobody_whatever_the_flags` in the federation tests.

**Cost.** Such an export needs `--fhir-leave-unlinked`. Links that earlier imports made are not withdrawn by the fix.
