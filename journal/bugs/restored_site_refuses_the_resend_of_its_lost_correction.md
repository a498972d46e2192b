# A restored site refused the resend of its lost correction

**Found by** an independent test of the fixes for stays and losses.

**How it showed.** A dated load corrected a pulse and a date after a backup. The site was restored, and sent just those rows without a time. It kept the backup's, and the alarm lasted.

**The cause.** The guard of dated cells and dates defended a frame that was known to be older than the confirmed one.

**The fix.** If such a table has rows left out, it is tried again as the newest. That stands only if the patient's records are then exactly the lost ones.

**What else was weighed.** To lift the guard for every missing patient would let an old table undo the backup's corrections. To accept a result that merely includes the lost rows could undo a correction that came since the loss.

**The cost, and what is left.** If the patient has gained rows since, the resend needs `--as-of`, as the runbook now says.

**The test.** `test_a_restored_site_takes_its_lost_correction_without_a_time` in `tests/test_admission_dates.py`.
