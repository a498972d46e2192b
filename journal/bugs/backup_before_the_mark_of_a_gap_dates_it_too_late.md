# A backup from before a gap was marked hid the loss

**How it showed.** It was a lead from the independent tests, and we reproduced it. A site lost a request's line from both disks, and started while no hub answered. A backup was made before the gap was marked. When both disks later went back to that backup, the new gap began at its last line, and an export of the request's time looked whole.

**Cause.** A trail was trusted up to its last line. But lines that are written before the site has compared its trail with the ledger may follow a loss that has no mark yet.

**Fix.** Such an event is stored with `precedes_check`. A gap begins at the last line that was written after a check, or that such a line follows (`office/src/chronicle.rs`). Earlier releases ignore the field, and replies leave it out.

**What else was weighed.** A line for each successful check would say the same, but would be a new action and noise for readers. A marker file would have to be carried through backups and merges. The ledger's mark cannot say where a loss lay without a new format.

**Cost.** A gap can begin one start earlier than it has to. Events of earlier releases all count as checked.

**Tests.** `test_a_backup_from_before_a_gap_was_marked_does_not_hide_that_loss` in `tests/test_trail.py`, and `a_gap_begins_before_the_lines_that_no_check_has_followed`.
