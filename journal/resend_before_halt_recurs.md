# Records that were sent again before the halt kept revisions that recur

**How it showed.** A tester of the latest fixes had a site and the hub lose their disks, and sent the records again before another hospital had shown the loss. A recovery, a full resend and a write-off followed.
An old mirror then [passed for newer](old_mirror_from_lost_history.md), with 100 of 180 records and `records_missing` false.

**Cause.** The early load was made in the old epoch, and only a load that changed a patient moved it to the new one.

**Fix.** Every load moves its patients to the ledger's epoch, whether it changes a row or not.

**Test.** `losses::a_load_that_changes_nothing_*` in `crates/protocol/tests/leader`.

**Cost.** After each recovery, the first load of a patient writes its records again and adds a checksum to the ledger, which counts against the quota. The reply still calls the rows `unchanged`.

**What is left.** Patients who are not sent after the recovery keep their low revisions. The runbook's full resend covers them.
