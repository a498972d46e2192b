# A recovery took the asker from a retried request at a fast clock

**Found by.** An independent test of the fixes to restores, at 10bef0c2.

**How it showed.** A request had got 503 and been sent again, at a site whose clock was fast. After a recovery, its erasure had no asker and no reference.

**The cause.** [Our fix for a repeat's time](repeat_takes_the_time_of_a_request_whose_line_was_lost.md) took any such request for a repeat within an `unwitnessed`, which reaches back to 1970 after an emptied ledger.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/recovery_takes_the_asker_from_a_retried_request_at_a_fast_clock.py), which failed without the fix.
