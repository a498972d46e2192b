# A restored erasure looked like a request that nobody made

**How it showed.** An independent test of restores found it. One hospital took a request for another's patient, and every node was then restored from the night before, with the trails kept.
The holder restored the erasure. Its trail then said `request_recovered`, as if it had lost who asked. The asking hospital showed its own request only under `later_requests`, and the 72 hours began again.

**Cause.** The holder [asks again](request_that_the_trail_remembers_is_dropped.md) in its own name. Its trail had no request to explain that erasure.

**Fix.** The line `erasures_restored` now explains it, so the trail claims no loss. It still does if the site stops, or gets no confirmation, between asking again and writing that line.

The erasure's hospital and time [were mended later](restored_erasure_loses_its_hospital_and_time.md).

**Tests.** `test_a_holder_that_restores_an_erasure_does_not_say_that_its_trail_has_lost_the_request` in `tests/test_lost_requests.py`.
