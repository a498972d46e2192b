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

## An attempt: other members keep each site's last load

**What members keep today does not show it.** A later head, or a version with a later contribution of the site, is also what they have if the site was merely down.
The log index of its last load would not do either: a site can be killed between the ledger's write and saving that head, and has then lost nothing.
And the sealed copies are only ever appended to, so a copy for each load would make them grow with every load.

**What was built.** The ledger noted the last patient of each site's last confirmed load, with the sealed checksum. Records reach the disk before they are confirmed, so a site that was merely down always has those.
The leader encrypted the list of these notes under the receipt key, and two other members each kept it in one file, in place of the last. A load's reply waited for one of them, for two seconds at most.
In a recovery they gave the list back. The site set its own note against its disk, and noted a loss of unknown extent if the disk was behind. No member could read or forge a note.

**What it did.** The expected failure above passed. So did new tests of rolled-back corrections and of a site that was merely down, the other `recovery::` tests and the simulator, which however does not demand the flag in this case.
The leader's tests passed once their scripted sites acknowledged the list.

**Why it is not in.** It narrows the bug and does not close it, and it changes the path of every load.

- A test showed that the site still says nothing if the patient of its last load has been erased since. That hides the loss of every earlier correction too.
- Another showed the same if no other member was running during the loads. No fix can cover that, as said above.
- By reading, the load that was confirmed last need not be the one that was written last, so a snapshot taken between two concurrent loads can pass.
- Every load waits for another hospital's disk, and tells that hospital when a load happens, which [security.md](../docs/security.md) does not list. The wait was not measured.
- The keeper wrote the file on the thread that asks for its leases, and acknowledged it even if the write failed.
- It takes a new kind of event, four messages and a file. Nobody else has tried to break it, and `tamsin-lab chaos` was not run on it.

**What is left to try.** A count of loads that the site writes together with the records would outlast an erasure, and would order concurrent loads. That changes the store's format.
It could travel as the notes did, with the keeper's write moved to the recovery log's thread.
