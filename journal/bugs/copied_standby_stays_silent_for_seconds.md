# A site on a copied disk keeps its standby silent for seconds after it has reached the hubs

**Found by.** [The promise check](../reviews/outside-tests-of-the-faster-storm.md#the-checks), in which 775 predictions were refused. The hubs had been lost 6 to 7 s after a site had started on a copied disk.

**The cause.** A site pauses for a millisecond for each pseudonym that it asks the ledger about, to spare the hubs. It took that pause before it acted on the answer. The check's standby has 1,000 patients in each of eight hospitals' numberings, so the site slept for 8 s with the answer in hand. With 40,000 patients and 40 hospitals, that would have been 27 minutes.

**The fix.** A standby that is silent for want of the check is checked without any pause, and a failed question is repeated after half a second instead of two.

**The test.** `test_a_copied_standby_is_cleared_without_the_pause_between_checks` in `tests/test_standby.py` has so many pseudonyms that the pause would outlast the test's patience.

**The cost.** After a restore, the hubs get that site's questions one right after another.
