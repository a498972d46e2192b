# A replacement that was sent again ended the alarm with a mistyped date

**Found by** an independent test of the fixes to resends.

**How it showed.** A replacement without a time mistyped a date, and a dated table put it right. After a restore both were sent again. The first ended the alarm, the second was left out, and a limit on age erased a recent stay.

**The cause.** A replacement without a time counted as current, although a lost load had stated a time that it could not be ordered against.

**The fix.** In that case its changes are doubted like those of a table without a time, so they make up for no loss.

**The cost.** An honest replacement that corrects such a patient ends the alarm only with `--as-of`.

**The test.** `test_a_replacement_that_is_sent_again_does_not_end_the_alarm_with_its_mistake` in `tests/test_restored_copies.py`, which was seen to fail.
