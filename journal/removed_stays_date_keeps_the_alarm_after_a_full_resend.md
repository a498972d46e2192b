# A removed stay's date keeps the alarm after a full resend

**Found by** an independent test of the fixes to resends.

**How it shows.** A stay with an `admission_date` is removed, and the disk is lost. After the current rows and the removal are sent again, `records_missing` stays true until a write-off. If an older backup is tried and loaded into after that, the right backup counts as incomplete too.

**The cause.** A removed stay keeps its date in the checksum, but a removal's own date is dropped, so no resend restores it. And a write-off lists only hours, so the date is confirmed again.

**What is left.** No fix has been tried. Leaving the date out would change checksums that ledgers already have, so a removal would have to restore it.

**The test.** [Its script](../tests/known_bugs/stays/removed_stays_date_keeps_the_alarm_after_a_full_resend.py) shows the first case as an expected failure.
