# A starting hub could answer from an unchecked file

**Found by.** [Our own page](../decisions/a-hubs-database.md) admitted it. Nobody has seen it happen.

**The cause.** A start compared its database's files with their checksums for two seconds, and left the rest to another thread. A sound file of another database among those would have made rows look absent.

**The fix.** A start checks every file, and the other thread's part is gone.

**The cost.** Each start reads the whole database, which has up to 1.6 GB at 10M identifiers. We have not timed that.

**The test.** `a_database_with_a_damaged_missing_or_foreign_file_is_passed_over` now covers the only path. It passed before too, since its database is checked within two seconds.
