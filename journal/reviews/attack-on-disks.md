# An attack on the fixes of a site's disks

A reader who had not written these fixes looked for an erased patient who survives a purge, a sound record that is destroyed, and a model that is not exact.

## What broke

All three are fixed.

- [An erased patient of a backup came back into the model](../bugs/unreadable_backup_revives_erased_patient.md).
- [Compaction removed records that had just become readable again](../bugs/compaction_removes_records_that_came_back.md).
- [The runbook still deleted everything where records lay on another disk](../bugs/restore_runbook_empties_linked_data.md).

The first two were made by the fix that keeps unreadable records: code that asked whether a patient is held did not know of that third state.

## What held

With those fixes, 8,000 seeds of the simulator passed with read errors added: half beside each seed's own faults, and half beside restored disks, rot, power cuts, failing calls, new layouts and lost ledgers.
Full disks were left out. With them the run did not end, and by reading that is the simulator's scrub, which repeats without a pause for as long as it fails.

By reading alone, these held: outdated checkpoints that are claimed at a restart, a removed hospital's stand-in learner, the note of mounts, and the merging of trails.

## Found by reading, and not reproduced

- A backup gives a newer mirror no hours of a stay that was sent whole since, because they may have been retracted. And if two or more of the backup's loads never reached the ledger, it can outrank a mirror
  that began again from nothing. `records_missing` reports both. The guarantees promised more, and are corrected. The second has since been [fixed](../bugs/old_backup_wipes_newer_mirror.md).
- Any frame that is to be wiped can hold up all purges from a bad block, and not only an erased patient's. `give-up-unreadable` does not let a partial load through. The runbook now says both.
- A disk that was detached from a running site passed unseen if an older `records/` lay beneath its mount point. That has since been [reproduced and fixed](../bugs/detached_disk_escapes_purges.md).

## The tests that were changed

| test | verdict |
|---|---|
| `an_unreadable_block_costs_only_its_patients_and_holds_up_no_erasure`, renamed | As strict with a mirror. Without one it demands the same once an operator has consented, and also that the consent ends. That erasures wait until then is the fix's recorded cost. |
| The test bed leaves `mounts.json` out of a twin, and deletes it when a small disk is left | Sound. A twin has no mounts, and the deletion is the runbook's step. No judge changed. |
| The simulator's scrub runs at least one round | Stricter. But its read errors were in no mix with restored disks, which hid the first bug. |
| `tests::mirror::an_old_backup_does_not_outrank_a_newer_mirror` | It can fail. With frames ordered by their counter alone, it and the test of joining both fail with "the backup has won". |
