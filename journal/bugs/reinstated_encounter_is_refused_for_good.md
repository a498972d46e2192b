# A cancelled Encounter could not be reinstated

**Who found it.** A test of the clients and connectors, on 84abcf5a. Random histories of exports showed it in 3 of 4,000 stays.

**How it showed.** An admission was cancelled in the first export that had it, and reinstated in the next. The site refused the stay on every later night.

**The cause.** The command told of the cancellation by withdrawing the first hour's pulse, which is a real cell, and such a cell changes only by `--fhir-replace`.

**The fix.** A retracted Encounter is now shown as a retracted Observation is, by a row that stands for it. The second mechanism is deleted.

**What it costs.** A stay that an earlier release has marked in the old way still needs `--fhir-replace` once, if it is reinstated.

**The test.** `test_a_cancelled_encounter_can_be_reinstated` in `tests/test_fhir_series.py`. It failed before the fix.
