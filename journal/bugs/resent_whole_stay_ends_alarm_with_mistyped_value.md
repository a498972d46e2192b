# A whole stay that was sent again ended the alarm with a mistyped value

**Found by** an independent test of the fixes to resends.

**How it showed.** A whole stay without a time amended a pulse to a mistyped value, and a dated table put it right. After a restore both were sent again. The first ended the alarm, and the second was left out.

**The cause.** [The earlier fix](resent_replacement_ends_alarm_with_mistyped_date.md) doubted tables and replacements, but not the third kind of load.

**The fix.** If a lost load had stated a time, the changes of every load without one are doubted.

**The cost.** A whole stay that rightly amends such a patient ends the alarm only with `--as-of`.

**The test.** `test_a_whole_stay_that_is_sent_again_does_not_end_the_alarm_with_its_mistake` in `tests/test_restored_copies.py`, which was seen to fail.
