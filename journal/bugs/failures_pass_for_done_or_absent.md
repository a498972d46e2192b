# Failures passed for "done" or for "nothing there"

**Found by.** A reading of the design, at 0718e156.

**How it showed.** By reading, a site could train on rows that had been written off, forget a loss of records, or complete an erasure while an audit still had the patient.

**The cause.** A failed comparison of records reached the rules as an empty success, and a failed save of the losses was dropped. An audit's lock that could not be opened counted as free. Several look-ups took an error for a missing file.

**The fix.** A comparison is tried again until it succeeds. The site is not settled meanwhile, and offers nothing if a frame may have rows that were written off. It does go on purging, which is why training does not simply wait. The losses are saved again every five seconds. A site that cannot open a lock does not start. The look-ups around restores, stamps and the ledger's cuts now fail, or assume the worse case. An outside test then found one that we had missed: a backup left out a key whose inode could not be read. The other look-ups of backups and restores were mended with it.

**The test.** `a_site_offers_nothing_while_it_cannot_compare_records_that_may_have_been_written_off` in `crates/hub-rules`, `a_lock_that_cannot_be_opened_does_not_count_as_free` in `crates/worker`, and `test_a_loss_that_could_not_be_saved_is_saved_later` and `test_a_backup_fails_if_it_cannot_tell_what_lies_among_the_keys` in `tests/test_backup_faults.py`.

**The cost.** A restored site with a full disk can stay out of the model until it has room.
