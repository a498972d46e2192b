# Checkpoints that know whom they saw

**Problem.** Five short fault runs found a certificate that retired a checkpoint which had never seen the patient. Each
was mended with another special case, and one was still known at the release. The rule was spread over four modules, and
all of them *inferred* whom a checkpoint had seen from the patient's slice and from what had happened since the load.

**Options.**

- *Infer better,* from a sequence number for each patient and a watermark for each slice of each checkpoint. It breaks when
  damaged records are dropped and sent again, and when the records and the checkpoints are restored from different backups.
- *Write it down.* Each checkpoint has a label with the pseudonyms of the records that were fed to the learner. It costs 16 bytes
  for each patient of the shard so far in each file. In memory, a checkpoint shares its set with the one before (`imbl`).

I built only the second. The rule is now one filter in `unlearn/src/erasure/retirement.rs`: an erasure retires the checkpoints whose
label lists the patient. The slots' history, the sets of untrained and uncontributed patients and `may_have_seen` are gone.
The label is in the file, so a checkpoint that a restart or a restore finds out of date is named too, before it is deleted.

**How we know.** `tests/retirement.rs` plays random loads, corrections, resends, erasures, single stages of jobs, changes of
model spec and layout, rot, kills, power losses and restores against a model that never reads a label. It knows whom a
checkpoint saw from the marks that the toy learner leaves in its bytes.

**Wrong guesses.**

- I thought that it was enough to look at the checkpoints when the erasure is taken in. Training that is under way goes on to
  make more that saw the patient, and an erasure can wait behind a subtraction. So the register opens an erasure when it is
  ordered, and sets every later checkpoint against it.
- I took patients out of a candidate one at a time. If the first one's records were damaged the shard started over, and the second
  was then subtracted from a head that never had them. The property test found that at once. The label now decides that too.

**What cannot be named.** *Overturned in part: [the labels of contributed checkpoints are now saved](a-label-at-both-ends.md#a-contributed-checkpoint-outlives-its-file).* A checkpoint that was contributed, and that a crash or a lost disk took before the erasure came.
Nothing at the site remembers whom it saw. It is fenced like any other, since the fence goes by log index.
