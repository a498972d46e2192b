# A dated repeat in a resend ended the alarm with a mistyped date

**Found by** an independent test of the fixes to resends.

**How it showed.** A table without a time mistyped a date, a dated one repeated it, and a third put it right. Sent again after a restore, they ended the alarm with the mistake in place, and a limit on age erased the stay.

**The cause.** Any load with a time ended the doubt about a date, however old that time was.

**The fix.** Only a time that is as late as the date's last change ends it.

**The cost.** The alarm lasts until the current records are sent with a present time.

**The test.** `test_a_dated_repeat_of_an_old_mistake_does_not_end_the_alarm_over_a_date` in `tests/test_restored_copies.py`.
