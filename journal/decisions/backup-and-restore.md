# Backups without a stop, and a restore that only adds

**The problem.** Until 58204880 the runbook had 50 lines of shell for backups and restores. A backup stopped the node, so a hospital refused predictions every night. The restore deleted most of `data/` first.
Many pages of this journal are about bugs in that shell, among them [a restore that deleted the records and unpacked none](../bugs/restore_runbook_deletes_and_restores_nothing.md), [one that discarded the trail](../bugs/restore_runbook_discards_trail.md)
and [one that merged a pilot's trail and erased real stays](../bugs/restore_merges_a_pilots_trail_and_erases_real_stays.md). `tamsin backup` and `tamsin restore` (`crates/backup`) replace it.

## How to copy a node that is running

| option | verdict |
|---|---|
| Stop the node | Predictions are refused. |
| Ask the site to hold its writes, or its wipes, while the copy runs | Simple, but a backup onto a hanging network disk would then hold up erasures. Purges overwrite records in place, so they would have to wait. |
| Have the site stream a backup through its HTTP interface | It needs a token that can read every record, which no route offers today, and it cannot back up a stopped node. |
| **Read the files from outside, in the order in which the node writes them** | Chosen. The node never waits, and one piece of code serves a running node and a stopped one. |

Only the last was built. Each kind of file needs its own argument.

- **Records.** A site appends a patient's new frame before it wipes the old one, and compacts in the same order. A plain copy can read the new place too early and the old one too late, and so miss a patient who never left.
  The copy therefore fetches the new ends of segments until two listings in a row show nothing that it lacks. It parses no frame, so it works for every format.
- **The trail.** The site holds SQLite's lock for good, so SQLite's own backup cannot be used. The database and then its log are a sound copy if the log's header is the same before and after.
  Our first plan stopped there, on the guess that checkpoints were rare. The site makes one every 250 ms, so the copy of a long, busy trail would never have ended.
  The backup now also holds a shared lock on the folder, and the site puts off its checkpoints while it sees that lock. The lock only makes the copy end. The header makes it right.
- **The recovery log.** Its heads are copied before its notes, and all of it after the trail and the records, so that it knows all that they prove.
- **A hub's archive.** The seal is copied first. The copy is then opened as a hub would open it, and its whole hash chain is checked. The etcd member is left out, since a copied member is never started again.

Checkpoints and a hub's database are left out too. Both are made again, and a checkpoint that was copied a moment before its patient was erased would be one more thing to purge. The price is that a slow learner trains again after a lost disk.
The checksums of patients' records (`confirmed` and `losses`) are in no backup.

## What a restore does to a disk that survived

The runbook replaced everything but the trail, so it lost every record that had been loaded since the backup, even from a healthy disk. We first meant to do the same more safely, by unpacking beside `data/` and swapping.

But the store already copes with an old copy beside a newer one, since that is what an old backup beside a mirror is. So **a restore of a site only adds.** A segment that differs from the surviving one of its name is added under a new name,
and trails and logs are added as folders that the site merges. No step deletes anything, so there is no order of steps to get wrong, and restoring the wrong day's backup costs nothing.
The cost is room for both copies until the site has started, which is checked first.

Two ledgers cannot be merged. A hub keeps its own if that has every entry of the backup, and otherwise moves it aside.

A half-finished restore is still dangerous, since a site would tell a recovery that it has given back all that it ever knew. So a note in `data/` keeps the node from starting until the restore has ended.
`test_a_restore_that_is_killed_at_any_step_can_be_run_again` kills the command at each of its renames, syncs and removals.

## Which backups a restore needs

A timer goes on making backups after a disk is lost, so the newest backup can be the emptiest. The runbook guessed: it took the seven newest trails, and any that was larger than all later ones.
Merging every daily trail would be exact, but [it fills the disk](../bugs/restore_unpacks_every_trail.md).

Each backup is now compared with the one before it when it is made: the same events up to that one's last, and the same start of each file that only grows. If so, its manifest says that it contains that one.
A restore passes over exactly the backups that are contained in a later one, and `--keep` deletes no other trail. The old guess remains only for backups that have no manifest.

This proves nothing about records, because an erased patient and a lost one are both simply absent. If only `records/` was lost and a backup was made afterwards, the site says that records are missing, and the operator restores an older backup as well.

## What went wrong on the way

- We took the lock on `data/` for the one that a running site holds, as a comment in `tamsin run` said. The site holds that only while it starts, and keeps the one on `records/`. The first run of the tests restored into a running site.
- A hub's restore first put its note down and verified the ledger afterwards. An old backup with a rotten entry would then have kept a sound hub from starting.

## The timer makes no backup of records

`tamsin backup` by itself backs up everything, since somebody who asks for a backup expects that. The shipped timer passes `--no-records`, because a default that ran unattended would keep every erased patient for another week, behind the back of the certificate.

## The check under load

`scripts/promises/restoring.py` backs every node up in turn while clients work, and has one site confirm a request, a completion, a link and a withdrawal. It then reboots every node, deletes its data and restores it, after killing the first try.
A site is left with its trail, its mirror, a last backup of its trail, or nothing. Each hub gets a backup of any age. These runs used a debug build at a load near 100, and only the kinds of fault that are named.

| program | faults | restores of every node | requests | result |
|---|---|---|---|---|
| Before the recovery log was kept with the trail; seed 1 | The restore alone | 1 | 10,697 | **Promise 221 broke 194 times,** and 14 other promises broke too. So the scene finds the real bug, as well as its eight planted lies. |
| With that change; seed 1 | The restores alone | 2 | 20,122 | No violation. |
| The same; seed 2, one hub | Also lost ledgers, emptied sites and a removal | 6 | 138,357 | No violation. |
| The same; seed 3, `mlp` | Also a newcomer, a site left out, a backup that turns up, and overlapping losses | 3 | 120,412 | No violation. |
