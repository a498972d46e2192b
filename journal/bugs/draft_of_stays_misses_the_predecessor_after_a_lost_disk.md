# A draft of stays missed the predecessor after a lost disk

**Found by** an independent test of the core at 06b20d1d.

**How it showed.** A successor lost `data/` while a list of stays waited. The list was approved before the records were back. Its erasures completed, and the old site kept the stays.

**The cause.** A draft keeps only the stays' own ids. Their aliases, and their patients' pseudonyms, were in the lost frames.

**The fix.** [No order goes out without its aliases](../decisions/a-stays-aliases.md#no-order-without-its-aliases). The approval gets 503 until the stays have been sent again, unless they or their patients are erased already.

**What else was weighed.** Keeping the aliases with the draft would change a stored format. Waiting only while the patient counts as missing would bring the bug back after a write-off.

**The cost.** The whole list waits, even if the old site never had the patient. The approval is recorded all the same, so the list can no longer be cancelled.

**The test.** [Its script](../../tests/known_bugs/fixed/draft_of_stays_misses_the_predecessor_after_a_lost_disk.py).
