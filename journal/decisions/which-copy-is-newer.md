# Which copy of a patient's records is newer?

**The problem.** A patient's checksum, the *holding*, lies in four places: `data/`, the mirror, the site's file of confirmations, and the ledger. Each can go back by itself, and the site must say which is the newest.
We had answered with numbers, and added one for each bug: a revision, the ledger's revision at the first load, the ledger's epoch, the clock, and a vote between them. Any number that counts up can recur in another history.
At 6881317d, a mirror from an abandoned history undid 100 of 180 confirmed corrections, and `records_missing` stayed false. Five expected failures had that cause, and [two](../bugs/mirror_from_higher_epoch.md) [fixes](../bugs/resend_before_halt_recurs.md)
had been taken back, because each only chose another history to get wrong.

**The rule.** A holding is named by a revision and the 64 random bits of the process that made it, its *run*. A frame lists the last revision of every run that it descends from, and is newer than those alone.
This is a version vector whose replicas are processes. It grows by about 11 bytes for each restart after which the patient changes.

| option | why not, or why |
|---|---|
| One more counter | 597 of 50,000 random histories lost rows silently with all the counters that we had. |
| A hash of each parent, as in Git | Its list grows with every load, and a live feed loads every hour. |
| Ancestors in the ledger's seal too | Its size would tell a hub how often a patient changed, and hubs keep every seal in memory. |
| 16 places for ancestors, and runs of 32 bits (the prototype) | No silent loss in the 50,000. But the 17th restart forgets an ancestor, which is a false alarm. |
| **Any number of ancestors, in frames alone** | No silent loss in 50,000 histories, and no alarm in 50,000 in which only the ledger goes back (`holding/histories.rs`). |

**What the rule alone does not settle,** and what each further part gains:

- *Neither copy names the other.* The site reads the rows, and looks for the confirmed checksum among them. Without this, a disk that has all that was confirmed and more is reported as missing records.
- *The store opens before the ledger is heard.* It used to choose then, and wipe the loser, so the rule alone would have reported the 100 corrections as lost and still destroyed them. Now it keeps both frames, through compaction and restarts, and an erasure wipes both.
  After the welcome a load without rows joins them. That reuses the load's locks, its writing and its word to training, and gives the joined frame this process's run. The old join continued the dead process's run, so two frames could have one name.
- *The ledger and the site's memory disagree,* and neither has room for ancestors. The Merkle log already is an ancestry: a ledger that continues the site's head has all that the site remembers. Otherwise the site expects both (`site/expected.rs`).
- *A descendant can have less than its ancestor.* A load on an emptied disk builds on the ledger's holding and notes its rows as lost. So a frame with a loss does not displace its ancestor, which is joined.
  At first that join only added hours. A restored backup that had taken one more hour then beat the returning mirror's corrections, which were reported as missing, and wiped.
  So a frame with a loss now lists the hours that were sent since, and the frame that it missed wins everywhere else (`store/src/join.rs`).
  Our first version of that let a returning frame win even if it had a loss of its own. One of 40 random histories of real processes then took a correction back silently. Such a frame now only adds hours, and what it alone had corrected stays reported as missing.

**What random restores found.** The test of 50,000 histories knows one disk, and checks only hours. So `tests/test_histories.py` also restores a real site's `data/` and mirror at random, with 600 patients and few values, and checks every value.
Our first version failed it, although it passed all else. These are the histories with a silently lost correction, after each fix:

| fix | failing histories |
|---|---|
| None but the one above | 14 of 32 |
| A frame's list of hours counts only if that frame descends from what was confirmed | 28 of 64 |
| The list keeps the time with which each hour was sent, since a backup's own times are old | 17 of 64 |
| A backup's file of losses only adds to what the ledger expects, where it had taken its place | 3 of 64 |
| A load that only adds to the list makes a new holding | 0 of 64 |

**Wrong turns.** We first meant to let the comparison write a holding for every stale frame. That is the fix that was taken back before: a restored backup then descends from the current mirror. A comparison now writes nothing unless it joins frames or finds everything.
We also meant to trust the site's memory whenever no frame accounted for it. But that file comes back with every backup, and would have taken the ledger back with it.

We took the order of writing out of the store altogether, and a random test of the engine failed: with two unrelated frames in one folder and no ledger, the engine and the audit chose differently. It is back as the last tie-break, until the ledger is heard.

**Old folders.** The old run of 32 bits and the counter beside it are read as one run of 64, so seals and the file of confirmations keep their bytes. An old frame has no ancestors, and is compared by content. `tests/test_earlier_folders.py` opens folders that both releases wrote.
We did not let an old frame's counter stand for an ancestor, since that is the very claim that was false.

**What is left.** The list of ancestors is lost with the frame. So if a patient was lost and sent again, or was written by an earlier release, and the ledger then goes back to before a correction, the site reports a loss that it does not have.
If the ledger and `data/` both go back that far, nothing tells the current mirror from an abandoned one, and the ledger's values stand.

**The simulator.** Seed 15038058 failed because the model counted the bytes of torn frames in a backup as records that the site could know of, and did not count an unknown loss as `records_missing`, though the status does.
It now judges losses by intact frames, and still judges erasures by every byte.
