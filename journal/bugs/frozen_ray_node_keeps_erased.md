# An erasure was complete while a frozen Ray node had the patient

**How it showed.** A node froze in the middle of a run. The site trained on another, and the erasure was complete while the frozen worker still had the patient in memory and in its folder.

**Cause.** The site gave a silent worker up after 15 seconds, and kept no note of what it had sent there.

**Fix.** Each run is in the site's custody (`crates/worker/src/custody/`) from before its first record until it is known to be gone, with the pseudonyms that its slices and its checkpoint have seen.
The site withholds its attestation of retraining for those patients, and nothing else. A run on another machine is noted on disk first, so this holds across a restart.
A lost run is swept by any Ray node at its address, or through the learner's command if that leads elsewhere. A machine that has rebooted is clean. The status names the machine meanwhile, and an admin can write it off, which the audit trail notes.
Ray's own word that a node is dead was rejected as proof, since it says the same of a frozen one.

**Test.** `test_a_frozen_nodes_run_is_gone_before_its_patients_erasure_is_complete` in `tests/test_ray.py`, and `test_only_complete_waits_for_a_machine_that_is_away_and_only_for_its_patients` in `tests/test_custody.py`.

**Cost.** Availability: a machine or a container that never returns keeps its patients' erasures from `complete` until an operator writes it off. Other lost workers on Ray delay them by a sweep.
Each step on another machine waits for a small file to be synced. The status has a new field, the trail a new action, and `data/` a new folder.

**A wrapper that copies.** A wrapper such as `ssh` or a pipeline sees every record, and served one run after another. A worker now names the two ends that it reads and writes. Unless both are the site's own socket,
the worker and its wrapper are ended with each run, and the run stays in custody until then. Such a worker pays for its imports in every run. A daemon that outlives the command, such as a shared `ssh` master, is beyond the site's reach.
`test_a_wrapper_that_has_copied_a_run_is_gone_before_its_patients_erasure_is_complete` in `tests/test_custody.py` shows it.

**A lost disk.** A site without a mirror lost its notes with `data/`, and then did not wait. So the ledger now lists the name of each run on another machine, from before its first record until it is gone (`crates/site/src/runs.rs`).
A site attests no retraining after a start until it has read that list, even if it has no Python learner, since it may have lost `workers.toml` too. A run that only the ledger knows is away, and may have anyone.
`test_a_site_that_loses_its_only_disk_still_knows_of_a_machine_that_is_away` in `tests/test_custody.py` shows it, for an empty disk, for a backup, and for a folder without its learner.
That costs two ledger writes for each such run, so none begins while the hubs are out of reach. Hubs learn the machines' addresses. The ledger has a new event, and the wire and the snapshots new fields.
A removed hospital can add nothing to the ledger, and relies on its notes. An entry that the ledger has lost is [written again](lost_ledger_forgets_a_run.md).

**A note that outlived its run.** On a busy machine a restart once found a run away whose patients' erasures were complete. The site let go of a run before it removed the note, and now does that afterwards.

## An audit had the patient

**How it showed.** An erasure was complete while a running `tamsin audit`, or one of its workers, had the patient in memory.

**Cause.** An audit is a process of its own, and the site knew nothing of what it had read.

**Fix.** Before an audit reads a record, it makes a folder in `data/` and locks it (`crates/worker/src/custody/readings.rs`). A patient who is purged waits for the readings that are under way at that moment, and for no later one,
so a series of audits cannot starve an erasure. The system frees the lock when the process dies, and a site that restarts finds it still held. The audit notes its workers' runs in that folder, and the site takes over any that it leaves behind.
After five seconds the status names the audit's process. An audit that has kept an erasure waiting for 48 hours ends itself with exit code 3, or is killed if it is suspended.
[An attack on this fix](../reviews/third-attack-on-custody.md) mended five faults of it.
Making the audit give up each shard that an erasure touches was rejected, since it would never finish a shard that takes longer to train than the gap between two erasures.

**Tests.** `test_an_audit_that_has_read_a_patient_is_over_before_the_erasure_is_complete` and `test_the_site_answers_for_a_killed_audits_workers` in `tests/test_custody.py`, and those of `readings.rs`.
`test_audits_that_fill_the_cluster_give_way_to_an_erasure_and_then_pass` demanded `complete` while an audit might still train on the patient. It now demands the retraining by then, and `complete` afterwards.

**Cost.** Availability: all of a hospital's erasures wait for `complete` until the reading ends, even those of other shards, and the site reports that as trouble. The fence, the purge and the retraining do not wait.
An audit must be able to write in `data/`. If it is killed, its workers that the site cannot reach, such as those in another container, are away until they are written off.
No stored format and no message changed.

**What it assumes.** The lock and the notes are in `data/` alone. A running audit ends itself if that is emptied or replaced, but a suspended one cannot, and its workers are then forgotten. So end any audit before you replace a site's disk.
`tamsin evaluate --retrain` reads the records of a test federation, and no erasure waits for it.
