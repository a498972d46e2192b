# How does a site know that it serves what was trained?

**The problem.** `learner check` compared exports with other exports, and a site tried each on three rows for NaN. Nothing compared an export with the model.
Three PyTorch networks passed the check and the audit, and were served with other risks than they had been trained to give:

- two boolean masks, and a temperature read with `.item()`. The graph was traced once, from a copy whose tensors were filled with 1, 2, 3 and so on;
- a softmax within groups of columns. Our interpreter took a gathered matrix for one row.

And where every member gave NaN, the vote answered with 2%.

**The decision.** A learner must have `predict`. At each export the worker has it score a probe of 128 made-up hours, and those risks stay with the ONNX model, in the checkpoint
and in the member. Whichever site loads the member runs the probe in the serving runtime and compares. Where no member answers, the base serves alone or the prediction is refused.

| option | why not |
|---|---|
| compare in the training step, and fail the step | the same records fail in the same way for ever, so the shard's erasures would never complete |
| compare in the step, and record the verdict in the checkpoint | checkpoints and audits would depend on the runtime, whose kernels differ by processor |
| probe with real rows | the rows would have to be kept in checkpoints and sent with members |
| a default `predict` that runs the export in another runtime | it compares the export with itself |

The price is 532 bytes a member, and 128 runs when it is loaded. The probe is a sample: it finds a wrong export, not one that was built to pass it.

**The causes are fixed too.** The interpreter tracks each value's rank, and refuses an axis that does not run along the row. Each export traces the real network,
which takes 13 ms for `sepsis_net.py` and 59 ms for `gru.py` (mean of ten, with 100 inputs, on a 32-core VM under heavy load). Tracing once had been a saving of that size.
The two networks that were exported wrongly are now served to within 1.2e-7 of PyTorch on a site's records, and the third is refused.

**Batches aborted a site** for a related reason: RTen runs in a rayon pool, and a thread of the batch's pool that waits for another pool takes further stays meanwhile, on the same
stack. An ordinary thread now does the waiting.

## A probe is not all inputs

A second reading from outside found three bugs with one cause: the probe was taken to cover all inputs. Where we could, a trial gave way to a construction.

| finding | now |
|---|---|
| A member averaged the inputs that were not clipped. A heart rate of 200 left none, RTen panicked, and the site aborted. Another did so on loading, at every restart. | Every call into a runtime is contained, and the panic hook lets it pass. The member abstains or is left out, and is named. |
| A network pooled how far the heart rate was above 2, over the whole window. The look-ahead trial stopped at 1.5, so in a batch hour 1 got its risk from hour 5. | Each hour has a run of its own, in which later hours are zeros. A batch makes the very calls that single predictions do. |
| A window of 336 was compared with its learner at 128 positions, so a branch that tracing dropped went unseen. | The probe fills the window. |

Guarding the caller's thread is not enough: RTen works out a graph's constants in a global pool of its own, and the hook runs on the thread that panics. Those threads are marked too.
A failed allocation cannot be contained, so the worker refuses a graph in which a patient's values set the size of an Expand, a Range or the like. A count of selected values, as from NonZero, still could. (Overturned below: the site now refuses both.)

**The cost of a run for each hour.** One batch of 250 stays of 40 hours, three times, in development builds on a 32-core VM at a load of 50 to 100; processor time of the site, for each row:

| | before | now |
|---|---|---|
| `gru.py`, two members, a window of 96 | 64 to 68 us | 1,180 to 1,270 us |
| `trees.py` | 101 to 107 us | 122 to 150 us |

A single prediction makes one run, as before. We rejected a wider trial, which the next threshold would pass, and proving causality from the graph, which needs a rule for every operator and for the values of masks.
The probe still refuses a model that it sees look ahead, since that model was trained on another function than is served. It remains a sample: an export that is wrong only for other inputs is not found.

## A trial on small, made-up data is not a bound

A third reading found that what held for the sample, the check and the probe was again taken to hold for real records and real stays.

| finding | now |
|---|---|
| A booster added its rounds one after another. On 50,000 records the chain overflowed the stack of RTen's recursive planner, and the site aborted at every restart. | The site refuses more than 32,768 operators on a path. It loads and plans on a stack of 256 MiB, and RTen keeps the plan. |
| An Expand was sized by the Shape of a NonZero. The worker took every Shape for constant, and one ill patient made an allocation fail. | The site lists the operands that cannot change a shape, and a patient's values may reach no others. The worker's list of dangerous operands is deleted: what it forgot was allowed. |
| A learner that standardises its inputs gave 0 or 1 for all of the probe, so an export without its calibration agreed. | Half of the probe is made-up stays through the real features. Four risks at least must show their log-odds, or the member is left out. |
| Without a base, a member rolled back to one slice of eight gave 0.06 for 0.40, with no warning, since shards were counted. | `partial_model` is also given when a hospital's share of slices is below 1. |

A floor such as 0.001 on the risks that count would have left out an honest member whose shard has no cases. A float is precise near 0, so a risk down to 1e-30 counts if it is matched in proportion.
The sample's model is exempt: 64 rows leave many inputs constant, and it is never served. RTen's thread pools take no stack size, which is why the first run is planned from a thread of ours.

**Still open.** The sizes that do not depend on a patient are counted by the site's own worker, and believed. And members are loaded and probed on the one thread that installs versions,
so a slow member delays the next version, and with an erasure the lease can run out meanwhile. Serving the base first under the same version would give one version two functions.
