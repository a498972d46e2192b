# Most of a network's units do nothing

**The problem.** With the default `mlp`, a storm at 40 hospitals took 11 to 13.6 s on 32 cores, and we aimed at 5. Each hospital draws 1.2M records, however few it has.
In a profile of four hospitals, the forward and backward passes and Adam took half of all samples. Threads that waited for each other took another 14%, although the machine had free cores. No bit of any model may change.

**The limit, as we first counted it.** A record has 237 inputs and meets 64 units. Without fused multiply-adds, AVX2 needs 950 cycles for each pass, and 540 for the record's share of Adam.
[The kernels](a-faster-replay.md) took about twice that on a core whose other thread was busy, so polishing them had little left to give.

## What a trained network looks like

We counted, on 100,000 records with `--interaction 0.75`:

| after so many draws | units that a record activates | weights that are zero | momenta that are zero |
|---|---|---|---|
| 100,000 | 38% | 33% | 32% |
| 300,000 | 22% | 37% | 36% |
| 1.2M | 16% | 48% | 46% |

Both can be used without changing a bit.

- **A unit that a record does not activate** adds only zeros to the gradient. A sum that starts at +0 never becomes -0, so leaving those terms out changes nothing.
- **A unit that shrinkage has emptied** stays so, once it has no momentum and its bias is not above zero. Only its variances still decay, and they catch up when the slice ends.

That brings the limit from 2,440 cycles a record to about 1,100. But vectors ran across 16 units, of which some were always active. So training now keeps a row of weights for each unit.
The forward pass runs across 32 records, which are transposed for it, and the backward pass and Adam run along a unit's row. Checkpoints keep their order of bytes.

## Each change

These are seconds to read 100,000 records and draw 1.2M, the least and the most of three runs. The machine was a 32-core AMD EPYC VM with a load of 20 to 40, where one program varies by half. AVX2 was forced on the same machine. Every run gave the same digest.

| | AVX-512 | AVX2 |
|---|---|---|
| dbdcff31, in three series | 1.20 to 1.74 | 2.32 to 2.86 |
| A row for each unit, with all passes in one function | 0.96 to 1.44 | 1.64 to 1.97 |
| The forward pass in a function of its own, and huge pages (5ba0ac6e) | 1.01 to 1.35 | 1.30 to 1.51 |
| That and the quicker [features](#ridge), at a quieter moment | 0.69 to 0.89 | 1.07 to 1.52 |
| No gathers, labels in the rows, and Adam in three short passes (afef4c0d) | 0.90 to 0.94 | 0.87 to 1.09 |

The last row's gain shows better in a profile. All the rest of a step took 1.86 times as long as the forward pass before it, and 1.41 times after it. With AVX2 that was 1.52 and 1.42.

- **Our first version spilled its sums,** as the one before it once had. Inlined into the whole step, the forward pass was left too few registers.
- **The compiler made vectors across our columns,** with gathers, in three loops that looked harmless. Naming the vectors ended that.
- **Prefetching now pays,** although it lost before. It is spread over the forward pass, a line at a time. Before huge pages, a seventh of the samples fell on the prefetches themselves.
- **Huge pages cost a virtual machine more the first time.** Reading took 0.32 s in a new process and 0.10 s afterwards, against 0.14 s with small pages. We did not time their gain in training alone.

**One thread for every 64 units.** It was one for every 16. Each thread fetches and transposes every record for itself, and the rest of its work has halved. The default width therefore trains on one thread, and none spins.
Wider networks' threads meet once in a step, where they met twice. A batch of under 32 records now leaves part of each vector idle, which we did not time.

**A run that is stopped** first summed the base for its score, which is a fifth of its work, and an erasure's replay waited for that. It now looks after every 512 stays.

## `ridge`

A subtraction's time was about half features and terms, and half the products of the terms. These are microseconds a row from the example `ridge_speed`, the least of five runs in turn. The most were up to 85% higher, so the single steps are not shown beyond doubt.

| | features alone | a subtraction, VNNI | a subtraction, AVX2 |
|---|---|---|---|
| dbdcff31 | 0.35 | 1.20 | 2.43 |
| Inputs are picked from a list of places (da9aa4c2) | 0.27 | 1.17 | 2.28 |
| Terms are written in whole vectors (92ee0aba) | | 1.10 | 2.21 |
| Panels have unsigned bytes, so AVX2 moves no signs (8833e1bc) | | 1.08 | 2.03 |

Plain loops over lines of 16 terms were slower than what they replaced, by half with AVX-512, because of gathers again.

A row has 220,000 products. VNNI needs 1,720 cycles for them, and the kernel is within a factor of two of that. AVX2 passes over the 45% of words that are zero, and then needs 3,950 cycles of its two multipliers.

## Around the arithmetic

We traced a holder's file calls in a storm. **Its offer waits for no sync.** Its attestation waits for four to six in a row, beside the subtraction: the notes of what was retired, the requests, the wiped segments and the folder of checkpoints.
Each must precede the next or the attestation, so they stay. Two other things were in the way.

- **The scheduler read the erased records one after another,** and checked each one's hash, before any subtraction began. With 1,600 patients a holder, its thread worked for 48 ms, against 36 for each of the four that subtract. On a cold disk it also waited for each read. Up to eight threads now share them.
- **The job that reports a storm also compacted a segment,** if the storm had freed over a quarter of one. That is 4 MB to read, write and sync. Upkeep now waits a second whenever erasures are pending, so the room comes back that much later.

## On an idle machine

The machine had 32 cores and AVX2, and old and new took turns. The newer commit also has [the other work on storms](../measurements/what-the-work-on-storms-gained.md), but training fills the machine in these two. We did not time this page's changes one by one.

| a storm of 5,000, in seconds | dbdcff31 | 7fcc2fd5 | aim |
|---|---|---|---|
| `--records 4M --learner mlp --interaction 0.75` | 13.96, 13.88, 7.95 | 5.70, 6.51, 7.45 | 5 |
| the sites' processor time | 419, 416, 242 | 170, 170, 205 | |
| `--learner mlp --shards 20 --slices 50` | 6.33, 6.63, 5.72 | 5.36, 5.35, 5.44 | 2.5 |
| the sites' processor time | 198, 199, 182 | 173, 170, 171 | |

Both aims are missed.

**Our first comparison there failed.** Both commits were built into one target folder, so cargo took the first's programs for the second's, and all six runs were of dbdcff31. They show only how much one program varies on that machine, which has AVX2 and 32 cores.

| dbdcff31, six runs | seconds |
|---|---|
| `--rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000` | 2.8 to 5.7 |
| `--records 4M --learner mlp --interaction 0.75` | 9.2 to 12.9 |
| `mlp_cores 50000 64`, on 1 and on 4 cores | 0.94 to 1.05, and 0.41 to 0.52 |
| `mlp_cores 50000 256`, on 1, 4 and 16 cores | 3.6 to 4.0, 1.4 to 1.7, and 0.66 to 0.87 |

So four free cores used to halve the default width's time. One thread now needs about half as long, so a hospital with idle cores should gain little but the three cores. The gain is for a machine that is full.

## What stands in the way

- Ordering the terms by how often they are zero would leave AVX2 24% fewer products, by a count over three batches. The sums would then have to be put back in order after each job.
- The wipes are still one write for each patient. Writing whole segments would make them sequential, but would also rewrite live records where they lie.
- In 20 x 50, the network's arithmetic is only a quarter of a storm's samples. The scheduler takes a tenth, and so does the scoring that each hospital begins once its own replays have ended. The rest is flat: a thread, a file, a label and a hash for each of 1,000 slices.
