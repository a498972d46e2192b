# Records that are lost together with the ledger were not missed

**How it showed.** A site and the ledger both lost their disks. After the recovery the site served with no records, and `records_missing` was false.

**Cause.** Only the site and the ledger knew what it had confirmed.

**Fix.** A site with no head and no records notes a loss of unknown extent, if the ledger that it meets is being recovered, or was recovered without it and lists nobody at it.
`records_missing` is then true, and `tamsin missing` lists everyone whom it is asked about, until an operator writes off all.
Later fixes dropped the conditions that it [lists nobody](left_out_empty_site_names_too_few.md) and that the site [has no records](old_mirror_passes_for_current.md).

**Test.** `recovery::a_site_that_lost_its_disk_together_with_the_ledger_says_so`. The outcome of its erasures survives too: `recovery::an_outcome_outlives_*`.

**Cost.** No resend clears that flag, since nobody knows what would be all. A hospital that has never run raises it too, if a ledger that was recovered is unsure of its roster. The recovery log has a new kind of note.

## Backups, early welcomes and a second loss

**How it showed.** A site that came back from a backup looked like one that was merely down. So did an empty one that the hubs had welcomed before any other site showed the loss. And a site that lost its disk again forgot its note.

**Fix.** A site now stamps `data/` as a hub does, so it knows an empty folder or a copy. It stamps only once a hub has said that every member is heard, since only then has the disk been set against a whole ledger, or once [its loss is written off](written_off_loss_returns.md).
A site without a current stamp that meets a recovery notes the loss. It also has the ledger keep that note, and every welcome repeats it until an operator writes off all.

**Tests.** `recovery::a_site_that_went_back_to_a_backup_*`, `recovery::an_empty_site_that_was_welcomed_*` and `recovery::a_site_that_lost_its_disk_with_the_ledger_and_then_again_*`.

**Cost.** A site without a current stamp raises the flag in a recovery even if it lacks nothing: one whose backup or mirror was current, or that has not served with every member heard since it was founded, moved or upgraded.
A site writes its stamp every five seconds. The ledger has a new kind of event, and the wire three messages. Writing off all needs the hubs.

## A rollback in place

**How it showed.** A snapshot keeps the stamp. A site that was rolled back in place while the ledger was lost had the same bytes as one that was down since the snapshot, and said nothing.

**Fix.** Before a load is acknowledged, the site saves a new random mark with [its confirmations](rot_with_a_lost_confirmation.md), and then copies the mark to a *witness* in `/dev/shm`, [as a hub does](../../docs/ledger.md#when-a-disk-goes-back-in-time) with the end of its archive.
A disk that went back past a load has another mark, and a machine that was started from a snapshot has no witness. In both cases the site deletes its stamp at its start, and is then treated as a backup is.
It needs no other member, and it covers corrections, concurrent loads and patients who have been erased since.

**Tests.** `recovery::a_site_that_was_rolled_back_in_place_*`, which failed before the fix, and `recovery::a_correction_that_a_lone_site_took_*`, in which a site that was merely down also stays quiet.
`confirmed::tests` and `recovery_log::tests::a_doubt_about_the_disk_*` in `crates/site` have the kills and restarts in between.

**Cost.** A site whose machine was rebooted raises the flag though it lacks nothing, if it meets a recovery before it has run with every member heard. [That has no fix](../reviews/limits-without-a-fix.md#a-sites-disk-was-never-set-against-a-whole-ledger).
The same goes for every start where `/dev/shm` does not outlive the process, as in a new container. The flag stops nothing, but such a start also [distrusts the notes of runs that are away](snapshot_understates_a_run.md). The mark takes no sync of its own but one at such a start.

**What no fix covers.** A site that is resumed from a snapshot of its memory has the witness of that time, and cannot tell that from a pause. And if the ledger goes back together with a site that is also rebooted, and no member has a later head, no recovery begins. Without a reboot, [the witness shows that head](../reviews/third-attack-on-disks.md).

**What failed.** An earlier attempt had two other members keep a sealed note of each site's last load. It missed a rollback once that load's patient was erased, or if no other member was running.
It also made every load wait for another hospital's disk, and told that hospital when loads happen.
