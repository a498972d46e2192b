# A resend made a site leave out later corrections

**Found by** an independent test of resends after a restore. No release had this bug.

**How it showed.** A hospital that never states a time sent two tables again in the wrong order, and then its current records. From then on, corrections of those cells were left out.

**The cause.** To let the lost records overrule the disk, the site made up a time for their table, and stored that as if the sender had stated it.

**The fix.** Such a table passes the guards without a time. It adds no guard, and lifts none that the disk had.

**The test.** `test_a_resend_out_of_order_keeps_no_later_correction_out` in `tests/test_restored_copies.py`.
