# Pin a learner's effect, not a list of its files

*Overturned in part: the bits are now pinned by each site, so [hospitals may differ in hardware](unlike-hardware.md).*

**The problem.** The fingerprint covered source files and library versions. A learner that loaded other pretrained
weights had the same one, so a site trained on, under the same model spec and checkpoint names, and gave other bits. Its
shards no longer equalled a retrain from scratch. Data files, environment variables and modules on `PYTHONPATH` did the same.

| option | why not, or why |
|---|---|
| The author lists the data files | Whoever forgets one gets the old bug. |
| Hash what Python opens, with an audit hook | Misses native readers such as safetensors, and pins files that do not matter. |
| Hash a new learner's first state | Misses frozen weights outside the state, and whatever `train` loads. |
| **Train a fixed slice, and hash the state and the export** | Sees every cause, however it gets in, if those 64 rows bring it into play. |

Only the last was built. We first meant to train the sample when a worker starts. But each slice gets a new learner,
which reads its weights again, so a file replaced under a running worker would have got through. The sample follows
every slice instead.

**What it cost.** `scripts/worker-overhead.py` with the example network and 300 rows a slice gave 119, 110 and 124 µs of
processor time a row, against 99, 85 and 87 before: about 8 ms a slice, whatever its size. The two ran side by side on a
32-core VM at a load of about 50, the first as a development build and the second as a release build, so the difference
is if anything overstated. Also, hospitals whose hardware gives other bits can no longer train one model spec.

**What it does not see:** data that is in neither the state nor the export, and that only other rows than the sample's
bring into play. `tamsin audit` finds that afterwards.
