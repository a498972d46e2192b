# A runtime for trees and sequence models

**The problem.** [Our own interpreter](python-learners.md) runs feed-forward networks only, so a GRU, a transformer, LightGBM and XGBoost all failed
`tamsin learner check`.

## The candidates

One thread of a busy 32-core Xeon VM, release builds, 1,000 runs, 239 inputs; sequence models read 64 hours. The programs are in the commit "Compare ONNX runtimes".
ONNX Runtime was timed through its Python package.

| p99 of one run | ours | tract 0.23 | RTen 0.28 | ONNX Runtime 1.32 (`ort`) |
|---|---|---|---|---|
| GRU of 64 | refused | 0.31 ms | 0.41 ms | 0.15 ms |
| LSTM, two layers of 64 | refused | 0.50 ms | 0.55 ms | 0.25 ms |
| transformer, two layers of 64 | refused | 0.54 ms | 0.78 ms | 0.44 ms |
| 400 LightGBM trees, from onnxmltools | refused | 5.5 ms | refused | 0.02 ms |
| 400 XGBoost trees, the same | refused | refused | refused | 0.02 ms |
| 800 networks of 16 units (median) | 0.76 ms, measured earlier | 4.7 ms, likewise | 3.6 ms | not timed |
| reading the transformer | | 25 ms | 2 ms | 13 ms |
| to build | one small crate | 10 core-minutes, 25 MB | 1.7 core-minutes, 4.7 MB | not tried: it downloads a binary, or needs a C++ library at every site |
| builds from crates.io alone | yes | yes | yes | no |
| 192 bytes that ask for 64 GB, in a process limited to 4 GB | has no such operator | panics | aborts | not tried |
| the same bits on every processor | yes | no | no | no |

**Members that stay at home run in RTen.** It is plain Rust, small, reads no file when given bytes, and is as quick as tract. I expected tract to win on its tree
operator, but that took 5 ms a row and refused XGBoost's intercept. So trees are exported as ordinary tensor operators instead (`tamsin.trees`), straight from each library's
own dump, which also spares three converter packages and their random graph names.

**Shared members stay in our interpreter,** which earns its place by the last two rows. No runtime that we found bounds time or memory, as RTen's own security page
says, and a shared member comes from another hospital: 192 bytes would stop every site. A home member comes from code that the hospital already runs. The price
is that only feed-forward networks can be shared. Sharing a GRU would in any case put 80 of them in each prediction at 40 hospitals, some 30 ms.

## What the examples are worth

The public PhysioNet 2019 records in 4 hospitals of about 220,000 records, two from each source; each scores its own held-out patients. "Blended" is half and half in
log-odds with the pooled `ridge` of 0.1, worked out offline, and no direction was declared yet. These are means of three splits, two of which also chose the settings.

| | alone | blended |
|---|---|---|
| `ridge` | 84.15 | |
| pooled LightGBM, the better of two settings, 900 trees | 84.50 | |
| **`trees.py`: 400 trees of 32 leaves** | 83.67 | **84.56** |

On the two splits, 8 leaves gave 84.60 blended, 4 gave 84.45, and 24 to 48 gave 84.7; random thresholds and 800 trees gave less. Each tree sees a twentieth of the hours
without sepsis, so the trees start near the base rate and need no fitted intercept, which would be minus infinity at a hospital with no case. They take 20 core-seconds to grow,
and alone they predict 0.75 of the observed rate. On the third split, a running federation's trees scored 84.25 blended, against the base's 83.67; constraining lactate made that 84.24.
With today's base blended in by the sites themselves, it served **84.21** there, where pooled LightGBM scored 83.8 (83.85 at half its trees).

`gru.py` scores 80.7 alone on the first split, and 83.9 blended against the base's 84.7; six other choices of passes, rate, dropout and layout did no better.
On this little data it shows how to write a sequence model, and is not one to serve.

From a Python client over HTTPS, 1,600 real stays at 75 a second took 3.0 ms at the median and 7.6 at p99 with the trees, and 3.3 and 9.8 with the GRU, each without a base.
That was a development build, on the same VM at a load average of 80 to 100. The trees over the base took 2.9 and 9.4 at a load of 190. In a batch a row took 210 us with the trees and 27 with the GRU.

## The same bits singly and in a batch

Runtimes pick kernels by shape, so a stay's tenth hour can get other bits in a run of 10 hours than in one of 40.

| option | cost of a batch | why not, or why |
|---|---|---|
| run every prefix of the stay | quadratic | and a prediction's time grows with the stay |
| a window that ends at the hour, one output | a whole window for each row | 96 times the work, and unlike how such models are trained |
| export one step and its state | one step a row | not what anyone writes, and impossible for attention |
| **a fixed window, padded with zeros, one output an hour** | two steps a row | shapes never vary, and tracing a transformer works |

*Overturned in part: the probe missed a model that looked ahead, so [each hour now has a run of its own](served-as-trained.md#a-probe-is-not-all-inputs).*

Only the last was built. It is exact only if no hour looks ahead, so every export is probed for that. That also refuses a bidirectional layer, which would have
been trained on the future of the very label that it predicts.
