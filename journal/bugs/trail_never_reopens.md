# An audit trail that failed to open was never tried again

**How it showed.** A site started on a full disk. It answered every request to erase with 503 until it was restarted, although the disk had room again.

**Cause.** The trail's copies were opened once.

**Fix.** The trail's writer repeats whatever opening and mending has failed, and the site then takes in the events that it had not seen. New events wait in memory meanwhile,
as on a full disk. The trail is compared with the ledger only once it is open, so no false gap is marked.

**Test.** `test_a_trail_that_could_not_be_opened_is_opened_later` in `tests/test_disks.py`.

**Cost.** While a copy is failing, the tries take up to a twentieth of the writer's time, and the ids of all events stay in memory.
