# A folder of two requests could not replace what it had loaded

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** A folder had vital signs and laboratory results, exported a minute apart. Once loaded, it was refused as outdated under `--fhir-replace`.

**The cause.** [Our fix for two exports in one folder](parent_folder_of_full_exports_with_other_requests_is_one_old_export.md) gave a whole stay the time of the later part.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/folder_of_two_requests_cannot_replace_what_it_loaded.py), which failed without the fix.
