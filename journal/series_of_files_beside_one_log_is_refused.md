# A series of files beside one log was refused

**Found by** an independent test of series of FHIR exports.

**How it showed.** A job kept each export as one file in one folder, with the last download's log or manifest. From the first increment on, every load was refused as partial. Release d5d8d780 loaded it.

**The cause.** All named files of a folder became one export, with the description of the last.

**The fix.** A file with Patients, Encounters and Observations is an export by itself, unless the export is ordered by patient. If the folder has such resources in another file too, the description dates none of them. Each file is then an export, and the command says that it is not checked.

**What is left.** Named files beside a description are read once more. We have not measured that cost.

**The test.** `test_a_series_of_files_may_lie_beside_the_last_ones_description` in `tests/test_fhir_series.py`, which was seen to fail.
