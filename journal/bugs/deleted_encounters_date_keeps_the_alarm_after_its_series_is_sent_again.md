# A deleted Encounter's date kept the alarm on after a resend

**Found by** an independent test of series of FHIR exports.

**How it showed.** A series deleted an Encounter, the disk was lost, and the same series was sent again. `records_missing` stayed true.

**The cause.** A removed stay keeps its date of admission, but the command sent none for a deleted Encounter.

**The fix.** It sends the last date that the series gave the stay.

**The test.** [The bug's script](../../tests/known_bugs/fixed/deleted_encounters_date_keeps_the_alarm_after_its_series_is_sent_again.py), which was seen to fail.
