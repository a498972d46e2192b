# A preview called a lost stay erased

**How it showed.** An independent test of clients and connectors found it. One of a patient's two stays was erased, and the site then lost its disk. A preview said that each of her stays had been erased, and the resend stored the other again.

**Cause.** `all_stays_erased` meant only that no record was there, and that some stay had been erased.

**Fix.** It is false while the patient's records are missing, and while the site may lack anyone's.

**What is left.** Once the lost stay is written off, the flag is true again. No record is left then, but the site cannot tell that stay from one that it never had.

**Tests.** `test_a_stay_that_a_site_has_lost_is_not_said_to_be_erased` in `tests/test_console_truth.py`.
