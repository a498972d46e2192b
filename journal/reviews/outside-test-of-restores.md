# An outside test of restores

Somebody who wrote none of the code used `tamsin backup` and `tamsin restore` on real processes, with debug builds on a very busy machine.
The first runs used a build from just before "Go on without a trail that has passed its check and has its log beside it", the middle ones c65f26b8, and the last 25b4a9a2.

## What was found

Both finds need a restore of every node in which only an earlier release's trail is left of the time since the backup. Such a trail has no recovery log beside it. Both are fixed, the first by [checking links and charts too](../decisions/a-trail-without-its-log.md).

**A merge that was undone comes back with no alarm, and a stranger is erased.** We saw it with backups that 58204880 had written, and a script, which is now [a test](../../tests/test_unlogged_changes.py), showed it with the logs left out.
**58204880 passes that script,** since it noted `links_lost` and made drafts. The changelog says that such links are no longer named, but the runbook asked for them again only if `tamsin recover` had listed lines. If only links or charts were lost, nothing halts.

The fix would be to halt for a `linked` line beyond the ledger's last mark of that trail. But such a line is written before its call, and has too little to ask the ledger about. A mark that merely lags would then halt a sound federation. We did not force it.
`tamsin restore` now says what to repeat when all the backups are an earlier release's, and so does the runbook.

**A damaged trail passes its check.** A trail that cannot be opened keeps the site from serving. One whose bytes are wrong is set aside as `damaged-*`, and the check runs on what is left.
[The script](../../tests/known_bugs/fixed/damaged_earlier_trail_passes_its_check.py) then finds an erased patient in the model, and no trouble in the status. 58204880 does the same.
Waiting for every damaged trail would stop sites whose log has everything. Waiting only for those without a log needs a lasting note of that, since the logs are taken out before the trails are merged. That has since been built: the site leaves a file where it takes a log out, and a damaged trail without that file counts as one that cannot be merged.

**One thing to weigh, which has nothing to do with restores.** With `shared` ids, site-1 sends chart A as merged with B, and only site-2 has records under B. Erasing A leaves B in a draft. Erasing B now erases A at once, where 58204880 made a draft. The preview shows it.

## What held

- **Random histories.** Fourteen seeds gave 36 restores of every node, with one to three hospitals, one or three hubs, and sometimes a mirror. Between restores came loads, corrections, removed stays, erasures of patients and stays, links, withdrawals, merges, undone merges and backups with `--keep`.
  Each site kept its disk, lost it or lost only `records/`, and each node got backups of any age. In five seeds 58204880 wrote the first history and its shell backups.
  No erasure changed its state or times, no erased patient had a placement, and no count was wrong without `records_missing`. No preview changed but for the merge above.
- Of 58204880's folders, a surviving disk or a later `-data.tar` brought back a withdrawal, an undone merge, erasures and a removal. A later trail alone halted the federation until `--confirm`, also if every node was backed up and restored again during that halt.
- An added trail that cannot be merged kept a site that had passed its check from serving, across restarts.
- `--keep 1` kept the trail of an abandoned history, and four restores in a row lost nothing of either history. Another hospital's trail that turned up later brought back an erasure, a stay's erasure, a link, a withdrawal and an undone merge.
- `records_missing` outlasted a second backup and restore. After the loss of `records/` alone, a backup and a write-off, an older backup put no hour into the model.
- A hospital that was restored to before its removal stayed removed, and purged. A FHIR retraction held on a surviving disk, and after a lost one the site said that records were missing and took the series again.
- With three hubs, backups during erasures and loads had all 250 erasures and every load that had been confirmed before them.

We did not try a cancelled draft, `--dismiss`, a full disk or a successor.

## Runs that failed for the test's own faults

- Two seeds removed stays without `as_of` after a resend that had one, and their counts were then three hours too high. The script did not read refusals. Once it stated times and reported refusals, no count was off again.
- Two runs with three hubs got 503 in their set-up, at a load near 1,000.
- One run waited for an erasure that a draft rightly kept open, and one for predictions in a federation without records.
- One took the logs from a trail that this release had written, and so lost a request for somebody whom nobody held. With a trail that 58204880 had written, that request came back.
