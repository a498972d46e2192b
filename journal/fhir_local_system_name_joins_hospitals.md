# The system `MRN` joined two hospitals' patients

**How it showed.** Two hospitals' exports both called their record numbers `MRN`. Strangers with the same number became one person.

**Cause.** The first import declared the name for the whole federation, and the second found it known.

**Fix.** A system that is no URI refuses the export, even if it is declared, until `--system` maps it or `--ignore-system` leaves it out. So do URIs on `localhost`, and HL7's table of identifier types. The hospital's own code is accepted.

**Test.** `fhir::a_system_that_is_no_uri_must_be_mapped_even_if_it_is_declared` in the federation tests.

**Cost.** Such exports need a flag. Two hospitals that use one ordinary URI for different numberings still cannot be told apart. Links that earlier imports made are not withdrawn by the fix.
