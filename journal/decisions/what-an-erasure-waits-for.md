# What an erasure waits for

**Problem.** Two things that have nothing to do with the patient stopped erasures for good, on real processes. One
proposal of `mlp` with 400 million epochs stalled every hospital, and abandoning it did not help. And on a full disk an
erasure under `mlp` never completed.

## A candidate

An erasure waited until every lineage was retrained, and for the running slice of any that had been dismissed. But
`complete` promises only that nothing which saw the patient is left. Retraining matters for the model that serves, whose
replacements the certificate names.

- Any other lineage now only *forgets*: it deletes what saw the patient, and stops a slice that has read them. It retrains
  as it would for a load. A learner that subtracts does that instead, and gives up the head if it fails.
- `Learner::train_until` takes a `Stop`. The built-in learners check it in their loops. For a worker it shuts the socket, and
  the worker is killed (overturned in part: [only its trainer is](stopping-a-run.md)); a worker also exits by itself when its site dies in mid-slice.
- A slice that never ends also held a *thread*. Taking the thread back would starve a candidate under steady erasures, so
  each lineage may always run one job instead, and an erasure counts only its own lineage's jobs. The price is up to twice
  `threads` workers during a change of model.

A tainted slice of the model that serves is still left to finish, since stopping a worker costs a new start of PyTorch.

## A full disk

Replay kept a checkpoint in memory when it could not be written, but only if the whole lineage fitted in 32 MiB. Now no
erasure depends on writing one: the newest stays in memory, the one before it is dropped, and a later replay starts
further back. The budget is gone.

What must be written are the two journals. A ballast file to delete at need would hand its room to whatever filled the disk.
So each of the two logs sets room aside in its own file with `fallocate`: 4 MiB for retired checkpoints, and 60,000 requests.
Loads are refused while less than 16 MiB would be left.

**What remains.** A file system that copies on write, such as ZFS, sets nothing aside and needs room even to overwrite. There
only the 16 MiB help. Once the reserve for retired checkpoints is used up, erasures still go on, and a crash before the
attestation may then cost a certificate some names.
