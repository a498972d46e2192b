# A newcomer that had lost nothing said `records_missing`

**How it showed.** In the `join` fault of [the outside check](../reviews/checking-the-promises.md), a newcomer was killed just after its first load, and the ledger was restored. It then said that it may lack anyone's records.

**Cause.** A site [stamps its folder](records_lost_with_the_ledger_are_not_missed.md) once a hub says that every member is heard. Hubs said so only with a lease, and a first load can come before that.

**Fix.** They also say so ahead of the reply to a call, and so before a load begins to write.

**Test.** `doubts::a_site_hears_that_the_ledger_is_whole_*` in `crates/protocol/tests/leader`. That fault alone, with one hub and seeds 1 to 3, broke promise 32 in all three runs before the fix and in none after it.

**Cost.** None. A site that has only ever run while some member was unheard still raises the flag in a recovery: its disk may have been emptied, and that member may be the only one to know better. [That has no fix](../reviews/limits-without-a-fix.md#a-sites-disk-was-never-set-against-a-whole-ledger).
