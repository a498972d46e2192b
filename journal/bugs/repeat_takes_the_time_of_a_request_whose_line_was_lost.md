# A repeat took the time of a request whose line was lost

**Fixed since:** see [the later design](../decisions/which-line-is-the-request.md). The rest of this page describes the earlier one.

**Found by** an independent test of the core at 06b20d1d.

**How it showed.** A site went back to a backup while the ledger was lost. During the halt, an officer asked again for a patient whom they had erased, under a new case. The export gave that case the first request's time.

**The cause.** A line that is later than its erasure counted as a repeat only within a `gap`, and this trail had an `unwitnessed`.

**What was tried.** We counted a line as a repeat within an `unwitnessed` too, if that request had got no 202. That passed the script, but [took the asker from honest requests](recovery_takes_the_asker_from_a_retried_request_at_a_fast_clock.md), which is likelier, so it is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/repeat_takes_the_time_of_a_request_whose_line_was_lost.py) was an expected failure until the fix.
