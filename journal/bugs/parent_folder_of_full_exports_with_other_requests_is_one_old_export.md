# Two full exports in one folder had the time of the older

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of charts and FHIR series at 06b20d1d.

**How it showed.** Two full exports whose requests differed were loaded by their parent folder. The older then removed the newer one's record under `--fhir-replace`.

**The cause.** Different requests in one folder count as the parts of one export, which had only the time of the earliest.

**What was tried.** We gave a stay the time of the latest part that has one of its results. That passed the script, but [refused a folder's own replacement](folder_of_two_requests_cannot_replace_what_it_loaded.md) and [undid a retraction](later_part_of_a_folder_lets_an_old_part_undo_a_retraction.md), which d5d8d780 does not, so it is undone. Splitting the folder would also split a nightly export that takes one request for each Group.

**The test.** [Its script](../../tests/known_bugs/fixed/parent_folder_of_full_exports_with_other_requests_is_one_old_export.py) was an expected failure until the fix.
