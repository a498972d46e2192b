# A padded feed could not end the alarm after an upgrade

**Found by** an independent test of the new rules for stays.

**How it showed.** A patient had one stay from before the upgrade and one from after it, both with padded ids. After a lost disk the very same rows were sent again, and `records_missing` lasted.

**The cause.** The checksum covered the first stay under its padded key and the second under its bare one. A load tried only all keys bare, or all as they were sent.

**The fix.** While a patient is missing, the frame notes each stay's padded key. The difference between a stay's hashes under its two keys is one more term in the search for the lost checksum, which so finds any mixture, however many requests brought it.

**What else was weighed.** Trying each subset of a request's stays doubles the work with each stay, and fails for a resend in pieces.

**The cost, and what is left.** Such a load is merged up to three times. In a mixture all stays are then filed under their bare keys, so a backup from before the loss that returns later needs a write-off.

**The test.** `test_a_padded_feed_ends_the_alarm_over_stays_of_both_releases` in `tests/test_earlier_records.py`.
