# A repeat took the time of a request whose line was lost

**Found by** an independent test of the core at 06b20d1d.

**How it showed.** A site went back to a backup while the ledger was lost. During the halt, an officer asked again for a patient whom they had erased, under a new case. The export gave that case the first request's time.

**The cause.** A line that is later than its erasure counted as a repeat only within a `gap`, and this trail had an `unwitnessed`.

**The fix.** It counts as a repeat within an `unwitnessed` too, if the trail notes that this very request got no 202.

**What else was weighed.** Every recovery writes an `unwitnessed`. So without the last condition, a site whose clock is a little fast would lose the asker and the case of its earlier erasures.

**The cost.** At such a site, a request whose reply was lost shortly before a recovery is shown as a repeat.

**What is left.** [The lost request gets no line](repeat_during_a_halt_hides_a_lost_request.md). The trail notes only the first refused request of each person and case, so a further one can still take the lost request's time.

**The test.** [Its script](../tests/known_bugs/fixed/repeat_takes_the_time_of_a_request_whose_line_was_lost.py).
