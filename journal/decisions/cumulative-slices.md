# Cumulative slices

**The problem.** Each slice was trained alone and never seen again, so a network leaned towards its last 300 rows. Fifty slices cost `mlp`
3.6 points of AUROC, and [we had concluded](mlp-ensemble.md) that no setting would win them back. SISA does not train so: each of its steps draws on
every slice so far. The checkpoint after slice *n* has still seen slices 0 to *n* only, so the lineage and the replay are the same.

## How to draw

A slice gets the steps that it had before, so the compute is equal. All figures are from the example `accuracy_by_layout` on the
public PhysioNet 2019 records, in shards of 15,000 records. These are means of four splits; one slice scores 81.9 to 82.1 on them. The
options that lost were edits of one line, and were not committed.

| 50 slices | AUROC |
|---|---|
| uniform draws, a constant learning rate | 81.3 |
| the slice is that of the later of two draws / of four | 81.4 / 81.1 |
| uniform draws, the rate falling to a tenth | 80.7 |
| uniform draws, the rate rising from nothing to twice its own | 81.7 |
| **the later of two draws, and the rising rate** | **81.9** |

I expected a falling rate to help, as it does nearly everywhere. But uniform draws offer the first slice 18 times and the last 0.08 times, and a falling
rate gives still more weight to the few stays that come first. What helps is whatever evens that out.

On the three splits of [the published table](../../docs/reference/accuracy.md#small-shards-without-a-base), which are among those four, 50 slices went from 78.6 to
82.2, against 82.2 unsliced. In shards of 300,000 records they still cost 0.4, and pooled 1.2. Drawing with replacement costs an unsliced shard up to 0.4 against shuffled passes.

## Reading once

Handing the learner all the slices at every step would read and featurise a shard 25 times over, and send 7 GB to the worker of a shard of
300,000 records. So a learner now gives a `Run`, which is handed each slice once and keeps it in the form that it trains on. A worker belongs to one run until that
ends, and is then told to forget. A replay that resumes at the last slice does have to read the whole shard first; `rows_trained` does not count that.

Two things could have broken exactness:

- **A learner that changes its inputs in place** would find them changed at the next step, but not after resuming. Python learners get a
  copy-on-write view. A read-only array would not do, since PyTorch writes through the flag.
- **An erasure resumes from the last clean checkpoint even if loads have outdated it,** and the earlier slices now hold other records than that
  checkpoint saw. The run leaves out patients who have come since, so a checkpoint's label needs no new rule. Corrected records cannot be left out, so a
  checkpoint's name covers all that its step could draw on. Otherwise, once a correction was undone, a restart would have taken that checkpoint for a current one.
