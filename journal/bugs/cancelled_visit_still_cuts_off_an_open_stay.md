# A retracted visit cut off an open stay for good

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** A second Encounter was opened by mistake and retracted. All later results that named no Encounter were left out of the open stay.

**The cause.** A retracted visit keeps its time, so that an erased stay's results become no other stay's. Without an end, that was all later time.

**The fix.** Such a visit ends at its retraction: at its `meta.lastUpdated`, or else the time of that export. With neither, its results stay out, and are counted.

**The test.** `test_a_retracted_visit_keeps_only_its_own_time_out_of_an_open_stay` in `tests/test_fhir_series.py`. It failed before the fix.
