# Replay: finish the run, and spend checkpoints on shards

*Partly overturned: an erasure no longer picks checkpoints by their slice, but by [whom each one saw](checkpoints-that-know-whom-they-saw.md). "Slot" here is a place for a checkpoint, not a site's place in a version. A run that is tainted now [goes on in memory only](purge-first.md).*

**Problem.** A shard is replaying for one erasure when another arrives, for a patient whom the run has already read. The run's
output is now useless. Going on looks like pure waste; starting over may never end.

All three policies were built into the production scheduler and run on simulated time (commit c63010d; the losers were removed
in 6209ee8). 40 hospitals, F = 3 days, 2,000 requests a day for a month and one storm; the longest wait, worst of five seeds:

| shards x slices | finish | restart once, then finish | always restart |
|---|---|---|---|
| 1 x 50 | 144 h | 155 h | 792 h: until the requests stop |
| 4 x 50 | 90 h | 124 h | 788 h |
| 20 x 50 | 73.5 h | 87 h | 88 h |
| 20 x 50, 8 shards at a time | 103 h | 133 h | 587 h |
| 250 x 4 | 28.7 h | 28.7 h | 28.7 h |

I expected one restart to be the best of both, since it throws less training away. It is not: it won only at 100 x 10 and at
250 x 4 on eight threads, by 2% at most. Under this load the cores are busy either way (10.7 F in the month at 20 x 50, under all
three), so a restart saves nothing and the earlier erasure pays for it. Finishing also gives a bound that is easy to state:
an erasure waits for two runs of its shard at most. An erasure that the run has *not* reached joins it for free.

**Many shards against many slices.** For the same 1,000 checkpoints a site, shards win every time. Rows replayed by a site's
share of a storm, measured with `mlp` (the example `one_site`), beside the forecast for the slow model:

| layout | storm's rows, measured | longest wait | least serving | `mlp`'s AUROC |
|---|---|---|---|---|
| 4 x 250 | 0.95 F | | | |
| 20 x 50 | 0.87 F | 73.5 h | 7% | 78.6 |
| 100 x 10 | 0.52 F | 51.6 h | 43% | |
| 250 x 4 | 0.31 F | 28.7 h | 68% | 77.3 |
| 1000 x 1 | | 12.9 h | 86% | |

Slices can at best halve an erasure's cost, and they stop helping once several erasures share a shard. At 250 shards, going
from 1 slice to 4 takes the wait from 40 h to 29 h, and 16 only to 25 h.

I had assumed that small shards were what cost `mlp` its accuracy. At 20 shards it is the slices: 82.2 in one slice, against
82.4 pooled and 78.6 in fifty. Yet `mlp` keeps 20 x 50 as its default. At 20 x 1 and 20 x 4 a storm leaves 0% and 3% of the data
serving, so predictions would be refused; 100 x 4 scores 79.2 and leaves 40%, but every prediction would run five times as many
networks. [docs/slow-models.md](../../docs/slow-models.md) has today's tables; a base has since [changed the question](planning-over-a-base.md).

**One slot for each slice.** A load outdates checkpoints without tainting them. The plain design keeps the old chain beside the
new one, which doubles the disk and needs a record of whom each has seen. But whatever its history, the checkpoint after slice
*n* has seen only slices up to *n*. So a run overwrites slots in place, an erasure empties them from the patient's slice on, and
the last full slot is always safe to serve. A file is deleted when the last slot, tally or run that holds it lets go.
Deletion lags behind, and a test that watches every write showed more than 1.2 lineages on disk unless training waits for it.
