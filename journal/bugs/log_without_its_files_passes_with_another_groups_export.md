# A log without its files passed with another Group's export

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** Two Groups were exported up to the same time, and only the log of one had arrived. Their parent folder loaded, without the retraction in the missing file.

**The cause.** [Our fix for logs that lie apart](parent_folder_of_exports_with_a_log_of_its_own_is_refused.md) joined such a log to any export of the same time.

**The fix.** A log joins only an export with the very same `transactionTime`, and with the same request if both quote one.

**The test.** [Its script](../../tests/known_bugs/fixed/log_without_its_files_passes_with_another_groups_export.py), which failed without the fix.
