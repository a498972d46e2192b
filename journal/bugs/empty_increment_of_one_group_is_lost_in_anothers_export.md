# One Group's empty increment was lost in another's export

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** After one Group's quiet night, the whole series was refused for a missing increment.

**The cause.** [Our fix for logs that lie apart](parent_folder_of_exports_with_a_log_of_its_own_is_refused.md) joined such a log to any export of the same time.

**The fix.** A log joins only an export with the very same `transactionTime`, and with the same request if both quote one.

**The test.** [Its script](../../tests/known_bugs/fixed/empty_increment_of_one_group_is_lost_in_anothers_export.py), which failed without the fix.
