# A resent removal with another date keeps the alarm on

This has since been fixed. While records are missing, a load is also tried as if a removed stay took the date that it is sent with, and that reading counts only if it ends the loss. So sending the removal once more with the right date ends the alarm.

**Found by** an independent test of resends.

**How it showed.** A stay was removed by a row with another date of admission. The disk was lost, and all loads were sent again, the removal first. `records_missing` stayed true.

**The cause.** After a loss, a removed stay keeps the first date that is sent. The lost chart had ignored the removal's date.

**Why it stayed open.** Letting the last date win would only move the fault to the opposite order. The check for lost records would have to try every date that was sent. We have not built that. A write-off ends the alarm.

**The test.** [Its script](../../tests/known_bugs/fixed/resent_removal_with_another_date_keeps_the_alarm_for_good.py).
