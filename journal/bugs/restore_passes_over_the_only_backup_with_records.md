# A restore passed over the only backup with records

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** A site lost its disk, came back empty, and was backed up. The restore then took that backup alone, although the folder had one of 58204880 with all the records.

**The cause.** An earlier release's backup of records was taken only if it was the newest of all.

**The fix.** The newest such backup is always taken, and so is any that is larger than all later ones.

**The test.** `test_an_earlier_releases_backup_of_records_is_restored_beside_a_later_one` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** A restore reads more while such backups are in the folder.
