# A backup lacked the records that only the mirror had

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** After `data/` was replaced, a backup had none of the site's records and exited with 0. `--keep 1` then deleted the last one that had them.

**The cause.** Only `data/records` was copied, and nothing was checked. Rotten records were copied in silence for the same reason.

**The fix.** The copy is checked against the site's list of what it has confirmed, and the mirror gives whatever is lacking. A backup that may lack records neither replaces nor hides an earlier one. See [the decision](../decisions/a-backup-proves-itself.md).

**The test.** `test_a_backup_has_what_only_the_mirror_has_after_data_was_replaced` and `test_no_backup_that_lacks_records_replaces_or_hides_one_that_has_them` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** Each frame is hashed once more. While a site has records missing, `--keep` fails in place of deleting the last whole backup.
