# An older export revives a stay that its parent folder cancelled

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** Two full exports were loaded by their parent folder. The older then brought back, under `--fhir-replace`, an Encounter that the newer had as entered in error.

**The cause.** [Such a folder counts as one export](parent_folder_of_full_exports_with_other_requests_is_one_old_export.md), with the earlier time.

**What was weighed.** Our attempt at that bug missed this case, and is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/older_export_revives_a_stay_that_its_parent_folder_cancelled.py) was an expected failure until the fix.
