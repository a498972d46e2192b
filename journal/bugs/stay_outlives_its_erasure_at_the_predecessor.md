# A stay outlived its erasure at the predecessor

**Found by** an independent test of the privacy office's work.

**How it showed.** A hospital replaced its keys. Its old site was removed and kept running, and the successor was sent the same records. One stay was erased at the successor. That was `complete` at once, while the old site still had the stay.

**The cause.** A stay's only holder was the site that asked, and its id is keyed with that site's secret.

**The fix.** The erasure takes along the id that the stay has under the former secret, with the predecessor as its holder. [The page on aliases](../decisions/a-stays-aliases.md) has the options, the cost and what is left.

**The tests.** `test_a_stays_erasure_reaches_the_predecessor` and the two after it in `tests/test_stay_erasure.py`.
