# A loss that was written off came back with every recovery

**How it showed.** One founder had never started, and the hub had `wait_for_all_sites`. Each restart of the hub then needs `tamsin recover --without`, and after each the other sites said `records_missing`,
although their operators had written that off and their disks had not changed.

**Cause.** A site [doubts its disk](records_lost_with_the_ledger_are_not_missed.md) until every member has been heard, and that never came.

**Fix.** Writing off the unknown loss also ends that doubt, and the site stamps its folder.

**Test.** `recovery::a_loss_that_was_written_off_*`.

**Cost.** None. The first such recovery still raises the flag, since a site cannot tell its first start from one with an emptied disk.
