# A crash lost look-ups of a patient from the trail

**How it showed.** An independent test of leads from other tests and from a review of the design found it. The site was killed just after it had answered `/v1/placements`, or named a draft's holders. The trail had no line of that, and no gap.

**Cause.** The routes only queued their events, which were written up to 250 ms later.

**Fix.** [The gate](../decisions/an-answer-waits-for-its-events.md) writes them before the answer.

**Tests.** `test_a_look_at_a_patient_outlives_a_disk_that_is_lost_just_after_its_answer` in `tests/test_trail.py`.
