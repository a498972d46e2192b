# A load with a standby's id was applied in part

**Found by** an independent test of loads.

**How it showed.** A table in several requests had one of the standby's patients, or an id with over 250,000 records. It was refused only after its first pieces were stored.

**The cause.** The check of a load made neither refusal.

**The fix.** The site's check makes both. The Python client shows it all of a patient's rows together, and the command counts them.

**What is left.** The command shows the site only each patient's first record. It still stops midway, and says so, for a standby's stay under another id, or for a patient who passes the limit only with what is stored. That has no test.

**The tests.** `tests/test_placeholder_ids.py`, and the second test of `tests/test_standby.py`. Both were seen to fail for the command.
