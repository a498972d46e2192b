# A stay without a subject was stored under whomever the labels named

**Who found it.** A review of the limits that d5d8d780 admitted.

**How it showed.** The labels gave Anna's stay to Bob, and no resource said whose it was. Her erasure ended as `not_found`, and the stay remained.

**The cause.** Only a subject that could not be placed raised doubt.

**The fix.** A stay with values needs one subject that confirms its label.

**What it costs.** An export without subjects needs `--fhir-partial`, by which the operator vouches for the labels.

**The test.** `test_a_stay_without_a_subject_needs_the_operators_word` in `tests/test_fhir_series.py`. It failed before the fix.
