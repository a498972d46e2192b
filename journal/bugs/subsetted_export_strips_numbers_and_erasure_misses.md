# An export without identifiers took the numbers from charts

**How it showed.** A later independent test of the clients and connectors found it. An export made with `_elements` told the hubs that a chart had lost its national number. An erasure by that number then found nobody.

**Cause.** A load read neither `_elements` nor the tag `SUBSETTED`.

**Fix.** Either makes the export partial, and so does a `_typeFilter` that chooses Observations by time. Even with `--fhir-partial`, no chart is taken from such a Patient that has no identifier.

**What else was weighed.** Doubting every `_typeFilter` would refuse the usual request for vital signs and laboratory results alone.

**Cost.** A hospital that leaves out names with `_elements` must pass `--fhir-partial`, and cannot use `--fhir-replace` with such an export.

**Tests.** `an_export_that_leaves_out_fields_is_partial_and_takes_no_number_from_a_chart` in `crates/fhir/tests/hospitals/series.rs`.
