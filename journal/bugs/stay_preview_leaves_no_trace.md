# A crash lost the preview of a stay from the trail

**How it showed.** An independent test of access and stress found it. The site was killed just after it had told an officer a stay's date of admission. The trail had no line of that, and no gap.

**Cause.** The route only queued its event, which was written up to 250 ms later.

**Fix.** [The gate](../decisions/an-answer-waits-for-its-events.md) writes it before the answer.

**What else was weighed.** Awaiting the write in the route would make a broken trail stop the erasure of a stay, which shares that code.

**Tests.** `test_a_look_at_a_patient_outlives_a_disk_that_is_lost_just_after_its_answer` in `tests/test_trail.py`.
