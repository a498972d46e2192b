# A resend over a backup ended the alarm with a mistyped value

**Found by** an independent test of the fixes to resends.

**How it showed.** A table without a time mistyped a pulse, and a dated one put it right. After a restore both were sent again. The second was left out as older than the first one's new arrival, and the alarm ended with the mistake in the model.

**The cause.** The step from the backup's value to the mistake counted as a correction, which makes up for a lost row.

**The fix.** If the lost loads stated a time, a change by a table without one makes up for nothing, until a load that is as late as that change has sent the hour.

**The cost.** A hospital that mixes both kinds of load, and corrects a row without a time during a resend, must send that row once more with a time. The mistake is trained on until then, under the alarm.

**The test.** `test_the_alarm_lasts_while_a_resend_has_displaced_the_backups_right_value` in `tests/test_restored_copies.py`.
