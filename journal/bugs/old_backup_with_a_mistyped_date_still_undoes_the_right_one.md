# An old backup with a mistyped date still undid the right one

**Who found it.** An independent test of [the first fix](old_backup_undoes_date_that_was_sent_again.md). Release d5d8d780 does not have the bug.

**How it showed.** A backup had a mistyped date that had replaced the right one. After a loss, the right date was sent again without a time. The backup then won without an alarm, and a limit on age erased a recent stay.

**The cause.** A copy counted as newer if it had ever replaced the confirmed date, which is just what the typing error had done.

**The fix.** That counts only if the site received the confirmed date no later than the copy's. Otherwise the date is disputed: the confirmed one stays, and the patient counts as missing.

**What it costs.** The site's clock decides between an alarm and the copy, so a clock that was set back can still let the copy win.

**The test.** `a_copy_does_not_replace_a_date_that_has_come_again_since_it_did` in `crates/store/src/dates/tests.rs`.
