# A slow clock revived a cancelled list

**How it showed.** A site was restored on a machine whose clock was behind. The gap was marked, and a list that had been cancelled in it could still
be approved.

**The cause.** A gap put in doubt only the lists that were dated before it.

**The fix.** A gap now puts in doubt every waiting list before it in the trail, and a recovery of the ledger every one from before the last start. The
check for a gap and its mark also happen under one lock now.

**The test.** `register::tests::a_loss_puts_earlier_lists_in_doubt_whatever_the_clock_showed` in `crates/office`.

**What it cost.** Nothing.
