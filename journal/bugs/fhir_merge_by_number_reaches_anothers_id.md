# A merge by a record number led to a stranger's `Patient.id`

**How it showed.** Record numbers and `Patient.id` were both loaded as the hospital's own numbers. A Patient replaced the chart with the record number `P-2`, which was also the `id` of a stranger who had another number.
The load succeeded, and erasing the one erased both. If a third Patient carried that number, the load was refused, but `--fhir-leave-unlinked` still made the link.

**Cause.** [The check against others' ids](fhir_number_that_is_anothers_id_joins_two.md) covered a Patient's identifiers, and took a link's identifier for a reference to the resource.

**Fix.** Such a link is in doubt, unless the Patient with that `id` carries the number too, or has the same sex and date of birth.

**Test.** `a_merge_by_a_number_does_not_lead_to_a_stranger_who_has_it_as_an_id` in `crates/fhir`.

**Cost.** A true merge of this form is refused if the other chart shows neither sign.
