# How does a site know that an hour was dated?

**The problem.** A table with `as_of` stored a pulse of 85. An older table without a time, which the site had never seen, replaced it with 185. [The earlier fix](../bugs/undated_retry_undoes_dated_correction.md) guarded only cells that a dated load had *corrected*, and this one had been right from the start.

**The rule.** No table without a time changes an hour that a load with a time has sent, even unchanged. It covers the whole row, since an empty cell may be a value that was taken out. The same holds for a date of admission, which such a table could move to a later day before.

| where to find that an hour was dated | why not, or why |
|---|---|
| The hour has a time | A correction without a time is noted under its arrival, so a hospital that never states one could correct each hour only once. |
| The hour's last load had a time | A repeat without a time replaces that note, and the guard would be gone after one retry. |
| The hour has a time, and no cell was corrected without one | It needs no new field, and was our first plan. But two copies' notes of cells are joined by OR, so a dated hour would lose its guard when it met an undated correction from a mirror. |
| One stamp for each hour in place of all these notes | It would replace five modules, and mostly end false alarms. We did not build it. |
| **A set of the dated hours** | It only grows, so joining two copies is a union over their equal rows. It is stored as runs, and takes about 20 bytes a stay. |

**Old folders.** Their set is worked out when a frame is read. An hour counts if its last load had a time. It also counts if it has a time of its own and the notes do not show that to be the arrival of a correction.
In a frame of d5d8d780, an undated correction that was repeated after a restart looks like a dated hour that was repeated. It counts as dated, since the reply then says what to do, while the other error is silent.

**After a loss.** The ledger keeps only the latest time that any of a patient's loads stated. So every hour that comes back counts as dated if there was one.

**What we left alone.** A whole stay with `?replace=true` and no time still counts as of its arrival. The flag is the sender's word that it is up to date, and the runbooks remove a misfiled stay with it.
`tamsin load` still exits with 0 when rows are left out, as its guide has always said. It names the rows and `--as-of`.

**Tests that changed.** Four demanded the old behaviour in passing: they corrected a dated value or date without a time, to test something else. Their set-ups now use an undated first load, or expect the row to be left out.

**The tests.** `test_a_load_without_a_time_changes_nothing_that_a_dated_load_wrote` and the one after it in `tests/test_older_records.py`, and `test_the_hours_that_an_earlier_release_was_sent_with_a_time_need_one` in `tests/test_earlier_records.py`. All three failed with 58204880.
