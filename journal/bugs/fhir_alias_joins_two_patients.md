# Two names of one system joined two Patients

**How it showed.** A mother and her child carried one number, under a URL and an OID that are declared as one system. Both were linked to it, and erased together.

**Cause.** The import looked for shared numbers under the export's own names. Declared names and `--system` were applied afterwards.

**Fix.** `crates/fhir/src/naming.rs` gives every id the federation's name for its system as it is read, and all comparisons use that. The import also checks each id against its system's form before it sends anything.

**Test.** `fhir::a_number_is_shared_under_whichever_name_of_its_system` in the federation tests, and `an_export_with_an_id_that_a_site_would_refuse_or_misread_leaves_nothing`.

**Cost.** The import asks the site for its systems before it reads the export. Links that earlier imports made are not withdrawn by the fix.
