# A resend in order had its last correction left out

**Found by** an independent test of the fixes for stays and losses.

**How it showed.** Four dated loads were sent again in their order. The alarm ended after the third, with a wrong label, and the fourth was then left out as too old.

**The cause.** A lost row counted as back if any load had had it, even if another then changed it. That is right for a new correction, and wrong for an old one.

**The fix.** A change by a load that states an earlier time than the last confirmed one makes up for no loss.

**What else was weighed.** To let a load of just the confirmed time undo a correction would have mended this order, and left the alarm ending early.

**The cost, and what is left.** A new correction during a resend must be dated no earlier than the patient's last confirmed load, or the alarm lasts.

**The test.** `test_a_resend_in_order_ends_the_alarm_only_with_its_last_correction` in `tests/test_older_records.py`.
