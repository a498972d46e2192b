# A folder's later part let an old part undo a retraction

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** A retraction was dated between a folder's two parts, and the folder brought its value back.

**The cause.** [Our fix for two exports in one folder](parent_folder_of_full_exports_with_other_requests_is_one_old_export.md) gave a whole stay the time of the later part.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/later_part_of_a_folder_lets_an_old_part_undo_a_retraction.py), which failed without the fix.
