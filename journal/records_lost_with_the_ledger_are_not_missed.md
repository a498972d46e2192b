# Records that are lost together with the ledger are not missed

**This is fixed for a site that comes back empty or from a backup, and open for one whose disk is rolled back in place.**

**How it showed.** A site and the ledger both lost their disks. After the recovery the site served with no records, and `records_missing` was false.

**Cause.** Only the site and the ledger knew what it had confirmed.

**Fix.** A site with no head and no records notes a loss of unknown extent, if the ledger that it meets is being recovered, or was recovered without it and lists nobody at it.
`records_missing` is then true, and `tamsin missing` lists everyone whom it is asked about, until an operator writes off all.

**Test.** `recovery::a_site_that_lost_its_disk_together_with_the_ledger_says_so`. The outcome of its erasures survives too: `recovery::an_outcome_outlives_*`.

**Cost.** No resend clears that flag, since nobody knows what would be all. A hospital that has never run raises it too, if a ledger that was recovered is unsure of its roster. The recovery log has a new kind of note.

## Backups, early welcomes and a second loss

**How it showed.** A site that came back from a backup looked like one that was merely down. So did an empty one that the hubs had welcomed before any other site showed the loss. And a site that lost its disk again forgot its note.

**Fix.** A site now stamps `data/` as a hub does, so it knows an empty folder or a copy. It stamps only once a hub has said that every member is heard, since only then has the disk been set against a whole ledger, or once [its loss is written off](written_off_loss_returns.md).
A site without a current stamp that meets a recovery notes the loss. It also has the ledger keep that note, and every welcome repeats it until an operator writes off all.

**Tests.** `recovery::a_site_that_went_back_to_a_backup_*`, `recovery::an_empty_site_that_was_welcomed_*` and `recovery::a_site_that_lost_its_disk_with_the_ledger_and_then_again_*`.

**Cost.** A site without a current stamp raises the flag in a recovery even if it lacks nothing: one whose backup or mirror was current, or that has not served with every member heard since it was founded, moved or upgraded.
A site writes its stamp every five seconds. The ledger has a new kind of event, and the wire three messages. Writing off all needs the hubs.

**What is open.** A snapshot keeps the stamp. A site that is rolled back in place while the ledger is lost has the same bytes as one that was down since the snapshot, and so does every other node if it took the loads alone.
Only a flag at every site after every recovery would cover that, and it would then say nothing. Delete `data/stamp` before you start a site from a snapshot.
`recovery::a_site_that_was_rolled_back_in_place_*` is expected to fail.
