# A merge that was not `Patient/ID` was dropped

**How it showed.** A `replaced-by` link to a `urn:uuid:` or to `Patient?identifier=...` was neither linked nor reported.

**Cause.** A reference without the segment `Patient` gave no id, and that counted as no link.

**Fix.** Both forms are resolved. Any other merge, and a link of an unknown type, refuses the export and names its line.

**Test.** `fhir::a_merge_is_followed_in_any_form_that_is_read_and_otherwise_refused` in the federation tests.

**Cost.** Such an export must be mended, or loaded with `--fhir-leave-unlinked`.
