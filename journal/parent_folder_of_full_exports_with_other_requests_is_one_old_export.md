# Two full exports in one folder had the time of the older

**Found by** an independent test of charts and FHIR series at 06b20d1d.

**How it showed.** Two full exports whose requests differed were loaded by their parent folder. The older then removed the newer one's record under `--fhir-replace`.

**The cause.** Different requests in one folder count as the parts of one export, which had only the time of the earliest.

**The fix.** Such an export is still whole as of its earliest request. But a stay is now as new as the latest part that has one of its results. A file belongs to the nearest folder with a manifest or a log. Parts that share one folder keep the earliest time, since nothing says which file is whose.

**What was weighed.** Splitting the folder would also split a nightly export that takes one request for each Group. Its increments would then continue only one of the parts. Giving every stay the latest time would let another Group's new part help an old one to undo a retraction.

**The cost.** Once such a folder is loaded, `--fhir-replace` changes its stays only from a newer export, as with [separate exports of results](../tests/known_bugs/inputs/replacement_refuses_separate_exports_of_results.py).

**The test.** [Its script](../tests/known_bugs/fixed/parent_folder_of_full_exports_with_other_requests_is_one_old_export.py).
