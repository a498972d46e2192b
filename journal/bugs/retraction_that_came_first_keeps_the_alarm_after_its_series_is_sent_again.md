# A retraction that came first keeps the alarm on after a resend

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of resends.

**How it showed.** A stay's only reading was retracted when it was first loaded, and an increment brought real ones. After a lost disk, sending the whole series again left `records_missing` true.

**The cause.** A stay without values withdraws the hour before admission, and the checksum keeps that hour for good. A series in which the stay has values does not withdraw it.

**It is open.** The series does not say whether its first export was ever loaded alone. We have built no fix. A write-off ends the alarm.

**The test.** [An expected failure](../../tests/known_bugs/fixed/retraction_that_came_first_keeps_the_alarm_after_its_series_is_sent_again.py).
