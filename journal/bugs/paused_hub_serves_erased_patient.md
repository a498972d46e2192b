# A pause of the leader stopped an erasure's clock

**How it showed.** A tester of the latest fixes gave a holder a slow link, erased one of its patients, and paused the only hub for 15 s. The old version then came back, and served until 22.7 s after the 202,
where [promise 18](../../scripts/promises/promises.md) allows 12 s. With many short pauses of the leader it served for 30 s. The status rightly said `accepted`.

**Cause.** A leader does not hold the time for which it was paused against the sites. It did that by moving each pending erasure's time forward, and [the limit on a patient's wait](queued_holder_stays_in_service.md) read the same time.

**Fix.** The excused time is kept apart. It lengthens the patience with a holder, and not the patient's wait.

**Test.** `pace::the_leaders_own_pauses_do_not_keep_an_erased_patient_in_service` in `crates/protocol/tests/leader`, which failed before.

**Cost.** After a pause of over two leases, a hospital with a pending erasure leaves the model until its clean offer has been read.
