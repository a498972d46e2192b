# Each hospital pins its own hardware

**Problem.** A model spec [pinned the bits of a sample model](pin-the-effect.md). A GPU gives other bits than a processor, and one maker's processor may give other bits than
another's. So such hospitals could not share a model spec, and were told that "the learner has changed". Yet no hospital ever retrains another's shards: exactness only needs
each to repeat its own.

| option | why not |
|---|---|
| the model spec pins only the code | other pretrained weights would pass again |
| compare samples within a tolerance, on whatever trains | dropout on a GPU draws other numbers altogether |
| a site trusts the first hardware that it meets | on a mixed cluster that is chance, and an emptied data folder would forget it |
| each checkpoint names its hardware, and a shard starts again when it meets another | a shard that no erasure touches could never be audited again |
| compare only the sample's bits, and not the hardware's name | two GPUs may agree on 64 rows, and choose other kernels for a real batch |

**Chosen,** and the only one built: two pins. The model spec has the sample as trained on a processor, which every hospital has. A site's must have the same bits, or on
another kind of processor the same risks to a part in a thousand. `tamsin learner install` then pins the kind of hardware that the site trains on, and the sample's bits there.
That pin is part of the lineage's name, so a new one trains every shard afresh by the path that a new release already takes, and no chain can mix two kinds.

The pin has a file of its own. Had it been in `workers.toml`, a slip in editing that file could have renamed the lineage and thrown away days of training.

An audit compares the running site's learner with its own before it retrains. Without that, a site that had been installed anew and not yet restarted would have been
retrained on the new hardware, and would have seemed to cheat.

**What it costs.** A change of hardware needs a restart. Across kinds of processor, a change of weights that moves no sample risk by a part in a thousand goes unnoticed
between hospitals, though never within one. That tolerance was chosen and not measured: the test's other processor is a pretended one. PyTorch's oneDNN is now off, since it may
divide its sums by the size of the caches, which a kind does not name.

## On a real GPU

Not yet shown. No GPU was to be had, so `tamsin learner check` has run only with pretended ones. That it passes the GRU on a real one, and catches
kernels that are not deterministic, remains to be seen. We asked for one again when shards came to use several cores, twice within an hour, and got none.
A later request got none either. `scripts/check-learner-at-site.py` is ready for one: it trains a learner through a site, erases and audits. With the transformer of the tests it passed on a processor.

**One machine with an H200 was lent to us once, and showed that no worker could have used a GPU.** CUDA names its threads by opening a file under `/proc` with `O_TRUNC`.
From Linux 6.2 on, the worker's confinement refused that, so PyTorch reported that there was no GPU, and the learner trained on the processor without a word. The pretended GPUs of the tests could not show this.
The confinement now allows truncation wherever it already allowed those devices to be written, and a test opens that file as CUDA does. Six later requests for a GPU got none, so **training on one is still not shown,** and the next fault may lie just behind this one.
