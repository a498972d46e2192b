# Records that were sent again before the halt kept revisions that recur

**Fixed since** by [naming ancestors](../decisions/which-copy-is-newer.md), which replaced the epochs and the tests that this page names.

**How it showed.** A tester of the latest fixes had a site and the hub lose their disks, and sent the records again before another hospital had shown the loss. A recovery, a full resend and a write-off followed.
An old mirror then [passed for newer](old_mirror_from_lost_history.md), with 100 of 180 records and `records_missing` false.

**Cause.** The early load was made in the old epoch, and only a load that changes a patient moves it to the new one.

**The attempt, which we took back.** We had every load move its patients to the ledger's epoch, whether it changed a row or not (59549240). That mended this history.
But another tester restored a site from a backup while its mirror was away, and sent a load that changed nothing. That made the backup's rows the newest, and 40 confirmed corrections were lost when the current mirror returned.
That needs no mistake by an operator, and this bug needs an old mirror to be put back.

**Test.** `losses::a_load_that_changes_nothing_*` in `crates/protocol/tests/leader` is expected to fail.
