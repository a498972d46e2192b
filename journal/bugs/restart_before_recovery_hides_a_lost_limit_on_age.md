# A restart before a recovery hid the loss of a limit on age

**How it showed.** An independent test of the fixes for the privacy office found it. A site lost its disk together with the ledger, and was started twice before the recovery. Its limit on age was gone, and its status did not say so.

**Cause.** Only a `gap` raised that trouble. The first start's own line made the trail look used, so it got `unwitnessed`.

**Fix.** `unwitnessed` raises the trouble too if no earlier event of the trail [followed a check](backup_before_the_mark_of_a_gap_dates_it_too_late.md).

**What else was weighed.** Raising it at every `unwitnessed` would alarm each hospital without a limit after every recovery.

**Cost.** A site that has old stays and has never recorded anything but its starts is asked to confirm that it has no limit. A site that goes back to a backup from before its limit, together with the ledger, still gets only the line `unwitnessed`.

**Tests.** `a_limit_may_be_lost_if_a_recovery_finds_a_trail_that_was_never_checked` in `office/src/retention.rs`.
