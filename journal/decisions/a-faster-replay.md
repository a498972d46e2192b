# A faster replay, with the same bits

**The problem.** [A handover](a-quick-replay-is-handed-over.md) hides only a replay that ends within two seconds. The default `mlp` draws 1.2M records at each hospital, which took 2.3 s of one core before anything was read or scored.
It reached about a sixth of what the core can compute. One risk from 800 members took over four times as long as its integer sums need.

Apart from the first table, the figures are from a 32-core AMD EPYC VM with a load of 50 to 100, so only large differences mean anything. The example `mlp_speed` prints the least of several times, and digests that were the same in every variant.

## On an idle machine, training gained little

0718e156 and 7f6deedc ran `mlp_speed` in turn on another, idle VM, three times each.

| | before | after |
|---|---|---|
| one pass over 200,000 records, width 64 | 381 to 390 ms | 347 to 353 ms |
| the same, width 16 | 119 to 138 ms | 100 to 110 ms |
| one risk from 800 members, width 64 | 968 to 989 µs | 394 to 423 µs |
| the same, width 16 | 272 to 273 µs | 129 to 130 µs |

**Training gained only 9 to 14% there,** against about half on the machine below, which has AVX-512. We did not record the idle one's instruction set. If it has only AVX2, that path is the next to profile. A risk misses its aim of 80 µs.
[The storms](a-quick-replay-is-handed-over.md#at-full-size) were timed in the same runs.

## Training `mlp`

The forward pass kept its 8 × 16 sums on the stack, and the backward pass checked eight indexes in each turn. One pass over 200,000 records, in ms:

| variant | width 64 | width 16 |
|---|---|---|
| before | 285, 404 | 85, 114 |
| **the sums in named vectors, and no checks of indexes** | 196, 146 | 78, 75 |
| that, and each batch prefetched before its step | 226, 271 | 92, 83 |
| that, and the next batch prefetched during the backward pass | 198, 185 | 111, 88 |

- **Our first guess was wrong.** We thought that the checks kept the sums in memory. Without them the backward pass was clean, but the forward pass still spilled: 2.18 s against 2.33 for a whole training. It needed the vector types of `pulp`.
- **Eight variables by name** also stay in registers, and took 1.60 s. That serves one size of group only, and left the backward pass as it was. Both changes together took 1.10 s.
- **Prefetching lost.** A quarter of the samples then fell on the prefetches themselves.
- **Weights aligned to cache lines** showed no gain that we could tell from the noise.

What is left is about 35% for the forward pass, 25% for the backward pass and 15% for Adam's step. The bits forbid a fused multiply-add.

## Serving `mlp`

The sums of a served member used SSE2 on every processor. One risk from 800 members of width 16, in µs, five runs in turn:

| variant | least | most |
|---|---|---|
| before | 175 | 261 |
| **AVX2, eight units at once** | 121 | 136 |
| AVX-512, eight units at once | 92 | 118 |

AVX-512 gains about a tenth more, which is not worth a third path. The members are 2.6 MB, so the time is now mostly that of the shared cache. Prefetching the next member made it slower, at 160 to 165 µs.
The losers are in the commit "Prefetch records and members, and sum served units with AVX-512".

## A replay waited for a load's training

A run for new records gave way to an erasure only between two slices, and the default layouts have one slice. If the run had read the patient, nothing of it could be kept, and the replay still waited for its end.
At a hospital whose records keep arriving, an erasure thus waited for up to two runs where one is enough. Such a run is now stopped at once. A run that carries earlier erasures still goes on, or a steady stream would starve them.

## A Python learner's rows

The worker read a slice in chunks, joined them, copied the result to clear the hidden inputs, and wrote that to its store. Most of the time went to faulting in those four copies' pages.
It now reads into one buffer and clears 512 rows at a time. For 200,000 rows of 240 inputs, from the socket to the store, eight runs took **0.28 to 0.40 s, where they took 0.72 to 2.68.**

One copy would need the site to write into the worker's memory, which a worker on another machine does not allow. We left the messages as they are, so installed workers keep working.

## Checkpoint files: not changed

In a storm with 20 × 50 checkpoints, making their files took 17% of all samples. Two thirds of that was ext4 looking for a free inode, and a fifth was threads spinning on the folder's lock meanwhile. Writing the bytes took 2%.
That disk has no journal, and ext4 then passes over each inode that was deleted in the last seconds. We expect a disk with a journal not to pay this, but had none to measure.

Reusing files would avoid the search. But a purge then could no longer show that a retired checkpoint is gone by the absence of its file. The default layouts write one checkpoint for each replay, so we left it.

**Since then,** training [leaves out the units that do nothing](most-units-do-nothing.md).
