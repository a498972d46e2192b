# `--dismiss` dropped an erasure whose certificate the trail showed

**Found by.** An outside test of the operator's tools.

**How it showed.** After a restore from an earlier release's backups, an officer dismissed a request whose certificate the same trail had issued. The patient was served again.

**The cause.** Only three kinds of line counted as proof that the ledger had accepted an erasure.

**The fix.** An issued certificate counts too.

**The test.** `test_an_erasure_whose_certificate_the_trail_shows_cannot_be_dismissed` in `tests/test_restored_trails.py`, which failed before the fix.

**The cost.** A check of the trail asks about each certificate that was fetched.
