# Learners in Python: who serves the models, and what a worker costs

*Overturned in part: [each export is traced afresh and compared with its learner](served-as-trained.md).*

*The fingerprint has since gained a sample model, which adds to the overhead measured here: see [pin a learner's effect](pin-the-effect.md).*

*Overturned in part: members that stay at home now run in [an existing runtime](a-runtime-for-trees-and-sequences.md).*

All figures are from a 32-core Xeon VM that was busy with other work (load average 30 to 170), with the example
network (239 inputs, 16 units). The design landed in d74abc5.

## Serving ONNX: tract, or our own interpreter

**Problem.** A version has hundreds of small networks, changes with every erasure, and must give the same bits at every site.

| 800 members, one core | tract 0.23 | our interpreter |
|---|---|---|
| read one member | 1.1 ms | 0.012 ms |
| memory for one (15 kB of weights) | 58 kB | 17 kB |
| one prediction | 4.7 ms | 0.76 ms |
| to build | 11 core-minutes, a 33 MB program | one small crate |
| operators | nearly all | about thirty, feed-forward only |

The tract figures are from a ten-line program, which was not committed. At 3,000 predictions a second it would take 14 cores
against 2.3. It also picks its kernels by processor, so one version could be two functions, and it would be reading files from other
hospitals. We chose our own, against our rule of libraries first. The price is real: no recurrent or attention layers. Someone who
needs those, with a few dozen shards, should put tract behind `tamsin_onnx::Network`.

Members are cached by digest for as long as a version holds them, so a new version of 800 with one changed costs 0.05 ms.

## Export in every checkpoint, or on demand

Exporting only when a shard contributes would make checkpoints a quarter smaller. But a rollback would then need a worker, just when it
may be hung, and NaN would be found late. So every checkpoint holds its ONNX. `torch.onnx.export` takes 5 ms, a quarter of a 300-row
slice's training; tracing once for each process and filling in the weights takes 0.14 ms. The trap: the exporter merges weights that are
equal, even when told not to export them, so a fresh LayerNorm and BatchNorm came out sharing theirs. The trace now uses distinct values.

## Always restore

A site's worker builds a new learner and restores it for every slice, even when it has just made that checkpoint. That costs 1 ms. In
return, training after a crash, after an erasure and in an audit is one code path, so even a learner that forgets its optimizer
is exact, only worse. `tamsin learner check` has to train straight through as well to notice that, and it scrambles the global generators
first: otherwise the seed set in the constructor would hide an unseeded dropout.

## Overhead: met for large slices only

`scripts/worker-overhead.py` retrains a site with one thread, and trains the same slices in a plain loop. The aim was under 20%.

| rows a slice | loop, us a row | site and worker, processor time | wall time |
|---|---|---|---|
| 3,750 (0.24 s of training) | 64 | +9%, +16%, +21% | +9%, +37%, +26% |
| 300 (0.02 s of training) | 70 | **+33%, +34%, +32%** | +39%, +63%, +57% |

Wall time mostly shows the busy machine, since training runs at a lower priority than the loop did. Earlier runs against a loop on
made-up inputs gave +8% to +34% and +9% to +62%. Of the 22 us a row lost at 300 rows, the site takes 6 (features, hashing, the disk) and the
worker 7 (building, restoring, saving, exporting, Arrow). The rest is the same `train` running slower in the worker. I suspected subnormal
numbers, the AVX2 pin and deterministic mode; timed alone, none made a difference. Pausing between slices explains 2 to 4 us, and I did not find the remainder.
My first figure was +120%, because it counted the worker's four-second start: rows are counted before they are trained.

## At 40 hospitals

`tamsin bench --cluster`: 2.4M synthetic records, 4 x 50 at each site (the 15,000 rows a shard of 12M at 20 x 50), one worker a site,
one hub, 3,000 predictions a second, no arriving records. One run. Loading and training took 51 s.

| | wait p50 | wait p99 | fenced p99 | replayed | prediction p50 / p99 | refused | AUROC before / worst / after |
|---|---|---|---|---|---|---|---|
| 20 single erasures | 0.5 s | 3.0 s | 0.5 s | 0.003 F each | 1.1 / 9.0 ms | 0 | 82.3 / 82.3 / 82.3 |
| a storm of 1,000 | 8.4 s | 16.0 s | 1.2 s | 0.88 F | 1.3 / 15.6 ms | 0 | 82.3 / 80.0 / 82.4 |

No promise was broken. An earlier run at a load average of 180 was abandoned: other work starved the workers, and single erasures took up
to 55 s. Accuracy on real records, by number of shards, is in [the guide](../../docs/reference/accuracy.md#how-many-shared-shards-it-can-bear).
