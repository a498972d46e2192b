# A parent folder of exports was refused for a log that lay apart

**Found by** an independent test of charts and FHIR series at 06b20d1d.

**How it showed.** Each export had a folder with its manifest, and one log lay beside those folders. From the second export on, their parent folder was refused as partial. d5d8d780 loaded it.

**The cause.** Every folder with a log counted as an export, so this one lacked all the files that the log lists.

**The fix.** A folder that has only logs joins the export with the same time. If there is none, it stays an export: an empty increment, or one whose files are missing.

**What was weighed.** Dropping such logs would hide an unfinished download. The fix costs nothing.

**The test.** [Its script](../../tests/known_bugs/fixed/parent_folder_of_exports_with_a_log_of_its_own_is_refused.py).
