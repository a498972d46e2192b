# A resend out of order locked the confirmed date out

**Found by** an independent test of the new rules for stays.

**How it showed.** After a lost disk, Tuesday's table was sent before Monday's, and neither stated a time. The alarm ended with Monday's mistyped date, and Tuesday's was then left out as a replaced one.

**The cause.** While records are missing, the order of loads says nothing of their age. Yet each displaced date counted as replaced, and the check for lost records accepted a date that had been there at any moment.

**The fix.** If dates that come without a time displace each other while a patient is missing, that makes up for no loss. So the alarm, which holds off the limit on age, ends only with the confirmed date in place, or when a dated load or the sender's word has set another. The confirmed date returns with any table that [restores just the lost records](restored_site_refuses_the_resend_of_its_lost_correction.md).

**What else was weighed.** We first let such dates displace each other freely. Of 400 random histories that were sent again in their order, 6 then kept their alarm, because a date that had once been left out was now taken. If a displaced date were merely forgotten, an ordinary resend would lose the guard against the old table. To let only an earlier day count as replaced fails where the mistyped day was the later one. To let the confirmed date return, and still end the alarm, leaves the stay due in between.

**The cost, and what is left.** Whoever corrects a date during a resend must state a time, or the alarm lasts. So must whoever brings the confirmed date back for a patient who has gained rows. The frame keeps the list of such dates until it ends.

**The test.** `test_a_resend_in_any_order_ends_with_the_confirmed_date` and the test after it, in `tests/test_admission_dates.py`.
