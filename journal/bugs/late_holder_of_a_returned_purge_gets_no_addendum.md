# A late holder of a returned purge gets no addendum

**Found by.** Reading the end of a halt, in a search for the cause of a long step.

**How it showed.** An erasure was purged but not complete when the ledger was lost. In the recovery, a hospital that the purge had not covered listed the patient, as from a backup.
The erasure kept its `purged_at`, and nothing named that hospital as late. That happened if the recovery had more than 16,384 erasures, or if the ledger came from a backup that had the request.

**The cause.** During a halt, the receipts that cover a holder may be yet to come, so the check is put off until its end. The state had a list of the erasures to check then, but nothing ever added to it.
A small recovery from nothing hid that, since it assigns all its erasures in the entry that ends the halt.

**The fix.** An open erasure enters that list when it is assigned, gains a holder or gets a purge back during a halt. This is a new effect of the fourth vocabulary.

**The tests.** `lost_steps::so_does_such_a_holder_among_more_erasures_than_one_step_assigns` and `so_does_one_that_turns_up_in_the_halt_of_a_backup_that_has_the_request` in `hub-rules/tests/leader`.

**The cost.** A halt keeps 16 bytes for each erasure that was open in the lost history.
