# A backup from a lost history passed for newer than the ledger

**How it showed.** A tester of the core found it, and traced the outside checker's violations of promise 33 in one run to it. A site and the ledger both lost their disks. The operators recovered, sent the records again and wrote off the rest.
Later the site was restored from a backup that was older than that loss. It served with 100 of its 180 records, and `records_missing` was false.

**Cause.** Each patient's checksum has a revision, and a site takes its own checksum for the later one if it was built on a revision at least as high as the ledger's. After the joint loss the revisions began again at one.
So the backup's checksum seemed to be built on the ledger's, and even replaced it there.

**Fix.** A site knows such a backup by [its own endorsement](backup_from_before_a_recovery_stops_erasures.md) of a later epoch. Wherever a checksum of that backup would pass for later, the site raises the revision of the ledger's above it, and leaves its content alone.
The two are then compared by content. The ledger has the raised revisions [before the site vouches](halt_hides_lost_records.md) and takes the new head, so they outlast a restart.

**Test.** `losses::a_backup_from_a_lost_history_does_not_pass_for_newer_than_the_ledger` in `crates/protocol/tests/leader`, which failed before the fix. The simulator cannot show this, since it follows patients and not their rows.

**Cost.** No format changes. If such a backup truly has more of a patient than the ledger knows, the site may name that patient though it lacks nothing. Sending the patient again ends that.

**What we decided against.** Comparing by content in that one session would have been forgotten at the next, when the site has the ledger's head. Putting the epoch in each checksum would have changed every record's frame.
[A later fix](old_mirror_from_lost_history.md) puts it in the revision instead, so this one is needed only for checksums that an earlier release made.
