# An old backup undid a date that had been sent again

**Found by** an independent test of the fixes for stays and losses.

**How it showed.** A site lost its disks with the ledger, and was sent a corrected date again without a time. A backup from before the correction then replaced that date, and nothing was reported missing.

**The cause.** A copy's date that stated any time counted as newer than an earlier day that stated none.

**The fix.** Such a copy wins only if it has itself replaced the confirmed date. Otherwise the date is disputed: the confirmed one stays, and the patient counts as missing, so that no limit touches them.

**What else was weighed.** Keeping the confirmed date in silence would be wrong where it came from an old table, and the copy has the correction.

**The cost, and what is left.** The alarm lasts until the date is sent with a time.

**The test.** `a_time_alone_does_not_make_a_copys_date_newer_than_one_without` in `crates/store/src/dates/tests.rs`.
