# Another hospital's label was stored for this hospital's stay

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. A file of FHIR labels had a `hospital` column. The load dropped it, and stored a healthy stay as septic.

**Cause.** That of [the list of stays](list_of_stays_ignores_hospital_column.md).

**Fix.** The command gives the labels to the same reader before it reads any export.

**Cost.** A further column that is not understood needs `--ignore-column`. The labels are read twice.

**Tests.** `test_another_hospitals_row_labels_no_stay_here` in `tests/test_whose_stays.py`. It fails on the last release.
