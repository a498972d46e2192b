# An hour that is left out can prolong the alarm (open)

**Found by** an independent test that sent random histories again after a restore. It met 1 of 300 patients, and d5d8d780 has it too.

**How it shows.** A whole stay lacks an hour. An older table with that hour is left out, and a later one without a time adds it. After a restore the same tables are sent again. Now both are left out, as the replies say, and `records_missing` lasts.

**The cause.** While a patient is missing, an hour that is left out is noted as removed, since a lost checksum may have it so. A table without a time cannot undo a removal.

**What was weighed.** Without that note, a removal that is sent again before its rows would never end the alarm. The note could be tried both ways against the checksum, as padded keys are. But in the test the hour comes before the patient's other lost rows, when no checksum can match yet. Taking it unchecked would revive an hour that may have been removed, which is worse than the alarm.

**Until then,** send the tables once more, since the checksum can match once the other rows are back. Or send the current records with `--as-of`.

**The test.** `test_an_hour_that_was_left_out_once_does_not_prolong_the_alarm` in `tests/test_restored_copies.py`, which is expected to fail with one resend, and passes with two.
