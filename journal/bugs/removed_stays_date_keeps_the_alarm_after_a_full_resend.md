# A removed stay's date keeps the alarm after a full resend

**Found by** an independent test of the fixes to resends.

**How it shows.** A stay with an `admission_date` is removed, and the disk is lost. After the current rows and the removal are sent again, `records_missing` stays true until a write-off. If an older backup is tried and loaded into after that, the right backup counts as incomplete too.

**The cause.** A removed stay keeps its date in the checksum, but a removal's own date is dropped, so no resend restores it. And a write-off lists only hours, so the date is confirmed again.

**The fix.** While a patient's records are missing, a removed stay without a date takes the first one that a load states for it. That may be the removal, or the old table whose rows are left out. A copy that returns overrules it.

**What else was weighed.** Leaving the date out would change checksums that ledgers already have.

**What is left.** The date is confirmed data like any other, so the alarm lasts until some load states it. The case of the two backups was not run again.

**The test.** `test_a_removed_stays_date_can_be_sent_again` in `tests/test_admission_dates.py`. Its four cases with a confirmed date were seen to fail.
