# How can one shard train on several cores, with the same bits?

**The problem.** A shard got one core. A slow model then needed small shards to meet the deadline, and [those lose the accuracy](../measurements/the-gap-to-pooled-training.md).

## `mlp`

| option | cost |
|---|---|
| split each batch among the threads, and add their gradients in a fixed order | Every thread touches every weight in every step, and the number of parts must be in the model spec. |
| let copies train apart, and average them now and then | It is another learner, with other checkpoints and an accuracy of its own. |
| **give each thread some blocks of 16 units, with their weights and moments** | The threads meet twice in every step, and a narrow network has few blocks. |

Only the last was built. It splits no sum, so the golden digests did not change, and a site may change its `threads` or be audited on other cores.

A step takes about 14 microseconds for each block, so the threads spin when they meet. That would be ruinous when one of them has no core. They therefore work in rounds of 25 ms,
and a round in which they mostly waited halves the next one's threads.

**On free cores, four train 2.9 times as fast as one, and sixteen 4.7 times,** by the medians. These are three runs of the example `mlp_cores` at eadcfb3f, with 100,000 records and a width of 256, on an idle VM with 32 AMD EPYC cores. All gave the same digest.

| cores allowed | 1 | 4 | 16 |
|---|---|---|---|
| seconds | 3.65, 3.66, 3.22 | 1.46, 1.28, 1.24 | 0.77, 0.72, 0.83 |

A busy machine gains little. These are two runs with 50,000 records and a width of 256, at a load average of about 95 on 32 cores. Every run gave the same digest.

| cores allowed | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| seconds | 1.39, 1.57 | 1.26, 1.40 | 1.41, 1.20 | 1.83, 1.84 |

So allowing sixteen cores that are not there costs up to a third. On one core, a whole run of `layout_gap` took 5.6 s of processor time against 6.1 before at a width of 16, and 6.0 against 5.4 at 64, in one run each.
The floor is the time on one core divided by the blocks. The two meetings stand above it, and so do the draws, which every thread repeats, and the features, which one thread makes.

**Since then,** [a thread takes at least 64 units](most-units-do-nothing.md), and the threads meet once in a step.

## Python

Libraries split their sums by thread, so the number is the learner's `threads`, in its pinned source. It cannot shrink on a busy machine, as `mlp`'s does.

One erasure with `trees.py` was nearly all LightGBM: 2.7 s of processor time for 23,612 rows, beside 0.1 s for the export. We first gave it four threads. At a load average of 130 on 32 cores, they took 9.6 s where one took 1.8 s.
So the example keeps one thread, and does less. The times are of the processor. The first line is one run on synthetic records, and the others are means of three splits of real ones.

| change | 23,000 rows | 184,000 rows | AUROC of the trees alone, at those sizes |
|---|---|---|---|
| no bundling or sparse bins | 2.9 s to 2.2 s | not measured | the same predictions |
| then: as it was | 1.60 s | 17.2 s | 77.43, 82.05 |
| bins from 5,000 rows | 1.33 s | 14.3 s | 77.35, 82.02 |
| and 200 trees at twice the rate, in place of 400 | 0.91 s | 7.0 s | 77.32, 82.04 |

Building histograms by row took three times as long as by column.

`scripts/time-erasures` times eight erasures at 4 hospitals with 60,000 records in all. We ran new, old and new in turn, at a load average of about 80, with the program of 6881317d.

| `trees.py` | median | least to most |
|---|---|---|
| old | 3.3 s | 1.0 to 3.7 s |
| new | 1.3 s and 1.3 s | 0.9 to 2.3 s, and 0.9 to 1.6 s |

The aim was 1.5 s, which 11 of those 16 met. At a load average of 190 the new median was 2.2 s. What is left is mostly LightGBM's own work.
