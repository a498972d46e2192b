# A cancelled draft ended a departure's wait

**How it showed.** An independent test of the clients and connectors found it. A patient who had left a registry's list was on a wrong file, whose draft was cancelled. She was then on no list and waited for no decision.

**Cause.** Joining ended her wait even if it was only a draft, and the cancellation did not undo that.

**Fix.** A registry remembers which departures each draft has ended, and gives them back with their dates if the draft is cancelled. This follows from the trail, so departures that were dropped before come back too.

**What else was weighed.** Leaving her among the departures until the approval would show one patient as both listed and departed.

**Tests.** `test_a_departure_waits_again_once_the_draft_that_brought_her_back_is_cancelled` in `tests/test_second_person.py`.
