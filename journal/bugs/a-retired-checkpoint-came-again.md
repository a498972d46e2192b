# A retired checkpoint came again

**How we knew.** While we profiled a replay, `tamsin-lab bench --sites 2 --records 600k --learner mlp --sign rhythm --scenarios single --singles 12` broke the promise `fenced-means-unused` once.
The handover had just been taken, and was our first suspect. But that run's replays were too slow to be handed over.

**The cause,** which we found by reading, since the run keeps no record. A hospital with one shard holds a tenth of its patients out, to score its member. The erasure of such a patient replays the shard and gives the same member.
The score in the checkpoint is rounded to tenths of a point, so it is often the same too. The checkpoint that the erasure retired then serves again, bit for bit.

The model owes that patient nothing, so no answer was wrong. But nobody outside can tell this from a stale member.
[The trees had met the same fault](../decisions/trees-from-counted-bits.md#a-checkpoint-that-came-again). It was noted as a lead for Python learners, and `mlp` was overlooked.

**The fix.** The checkpoints of `mlp` and of Python learners now begin with a sum of hashes of the held-out stays, as those of the trees do. No member has it.

| option | why not |
|---|---|
| Let the judges excuse a checkpoint that comes again | They could no longer see a stale member. |
| Add the sum for every model | An audit would no longer repeat the checkpoints on a hospital's disk. |
| Also raise the learner's version | Every such model would be trained again at the upgrade, which takes days for some. |

So a model spec asks for the sum with `trace_held_out = true`, and every new one does. A model spec without it keeps its bits, and can still make a checkpoint again. No numbered release held patients out.

**The tests** are `a_held_out_stay_changes_no_member_and_only_the_checkpoints_of_a_model_spec_that_says_so` for `mlp`, and `no_checkpoint_comes_again_after_the_erasure_of_a_held_out_patient` for a Python learner on real processes.
