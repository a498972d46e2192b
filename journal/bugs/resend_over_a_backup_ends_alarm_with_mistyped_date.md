# A resend over a backup ended the alarm with a mistyped date

**Found by** an independent test of resends after a restore.

**How it showed.** A backup had the right date. Monday's table mistyped it, and Tuesday's put it right. After a restore both were sent again. Tuesday's date was left out, the alarm ended, and a limit on age erased the stay.

**The cause.** The list of dates that displace each other during a loss began with the first that was sent. The change from the backup's date thus passed for a true correction, and made up for the loss.

**The fix.** The list begins with the stored date.

**The cost.** A true correction of a date that comes without a time during a loss keeps the alarm on, until it is sent with `--as-of`.

**The test.** `test_the_alarm_lasts_while_a_resend_has_displaced_the_backups_right_date` in `tests/test_restored_copies.py`.
