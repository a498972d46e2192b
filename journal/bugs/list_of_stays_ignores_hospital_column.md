# A row of another hospital erased a stranger's stay

**How it showed.** An independent test of the clients and connectors found it. `tamsin erase --stays` dropped the column `hospital`, erased the stay that had the row's numbers at this hospital, and exited with 0.

**Cause.** The table was read by a function that passes over all columns but those asked for.

**Fix.** `crates/api/src/list/stays.rs` judges the columns as those of any list. A row that names another hospital refuses the table, even where patient ids are shared, because encounters are always numbered by the hospital.

**What else was weighed.** Leaving such rows out would let the command exit with 0 while a listed stay remains.

**Cost.** A column that is not understood needs `--ignore-column`.

**Tests.** `test_another_hospitals_row_erases_no_stay_here` in `tests/test_whose_stays.py`. It fails on the last release.
