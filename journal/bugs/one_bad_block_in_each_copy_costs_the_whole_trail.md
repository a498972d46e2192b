# One bad block in each copy cost the whole trail

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** Each copy of a trail had one bad block, at different places. After a restart the trail had none of its 200 requests.

**The cause.** The salvage was one ordered scan, which ended at the first bad page, and its error was dropped.

**The fix.** The salvage reads each of SQLite's pages by itself, and keeps every row that matches its own checksum (`office/src/salvage.rs`).

We first meant to seek past the bad page with queries. But ids are times in microseconds, so no search could find every sound island, and a bad root or header hides all rows from any query. SQLite's own recovery extension is not part of the library that we link.

**The test.** `test_each_line_comes_from_whichever_damaged_copy_has_it` in `tests/test_backup_faults.py`, which failed before the fix. `a_bad_page_costs_only_the_rows_that_lie_in_it` damages each of sixty pages in three ways.

**The cost.** About 150 lines know SQLite's file format, which its makers have promised to keep.
