# A second restore with a damaged backup stopped the site

**Found by.** An outside test of backups, at 0718e156. The same test found that an audit failed an honest site if that backup had a damaged trail inside it.

**How it showed.** After the second restore from one folder, the site served nothing, and said wrongly that the backup had no recovery log.

**The cause.** The site deleted the mark that the backup had a log, and then renamed the folder to a name that the first restore had taken. It also kept the whole folder, with subfolders that an audit does not know.

**The fix.** Only the database moves, to a name that nothing has yet. Damaged copies inside it move up beside it, and the mark goes last, with the rest of the folder.

**The test.** `test_a_damaged_backup_with_a_damaged_trail_in_it_restores_twice` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** None.
