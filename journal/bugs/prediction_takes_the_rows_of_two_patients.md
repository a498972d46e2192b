# A prediction took the rows of two patients

**Found by** a reading of the code and the journal.

**How it showed.** `/v1/predict` gave one risk for rows with two patients' ids, if their hours rose. The same reading found that `"prefetch": null` got 422 where CDS Hooks wants 412, and that `tamsin predict` took a file ending in `.JSON` for a table.

**The cause.** The ids were skipped unread. The other two were slips.

**The fix.** Rows with two patients' or two encounters' ids are refused. A null prefetch is an absent one, and the ending may have capitals.

**The test** is `the_hours_of_two_stays_are_refused` in `crates/records/tests/questions/main.rs`. The slips are checked in `tests/test_fhir.py` and `crates/tamsin/tests/federation/warnings.rs`.

**What it costs.** Nothing.
