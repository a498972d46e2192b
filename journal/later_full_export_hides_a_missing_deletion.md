# A later full export hid a missing deletion

**Found by** an independent test of series of FHIR exports.

**How it showed.** Two full exports were named, and the server had deleted a pulse between them. That pulse was stored.

**The cause.** The second export was applied as an increment.

**The fix.** The series is partial if a full export lacks Observations of a stay whose others it repeats.

**What else was weighed.** Dropping what it lacks could destroy results, since a manifest need not quote a `_since` that was sent in the request's body.

**The cost, and what is left.** Such a series is refused until its earlier exports are left out. An export that lacks more than it repeats is still taken for an increment, and a stay that has lost all its Observations is not noticed.

**The test.** `test_a_later_full_export_shows_that_a_deletion_is_missing` in `tests/test_fhir_series.py`, which was seen to fail.
