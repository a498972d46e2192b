# The suite on two cores

*The first and fourth fixes were replaced by [checkpoints that know whom they saw](../decisions/checkpoints-that-know-whom-they-saw.md), which also ended the excess that the fourth left.*

The tests were written on 32 cores, and must pass on two. We ran the whole Rust suite many times at once, each run
pinned with `taskset` to its own cores of a 32-core Xeon VM that was busy with other work. A run takes six minutes
on two cores. `scripts/test` at b622f07, from a fresh clone on two cores, took 25 minutes, 14 of them compiling.

| commit | runs | failed |
|---|---|---|
| b66bf0d | 20 on two cores | 0 |
| 6f32ae0 | 8 on two cores, 4 on six | 3, all on two cores |
| a9b57a8 | 8 on two cores | 1 |
| 2f7b3d0 | 20 on two cores | 0 |

Twenty green runs proved less than they seemed to. None of the four failures was a timeout:

1. **A certificate named a checkpoint that never saw the patient.** Patients purged together shared one list, from
   the earliest slice of any of them. After a restore, a site purges together erasures that were fenced at different
   times, so `tamsin chaos` saw a "retired" checkpoint serve after the fence. Since 28f43b7 each patient's list starts
   at their own slice.
2. **A restored site said that it held erased patients,** when asked for placements 85 ms after it started. It was
   about to purge them. Since a9b57a8 it answers 503 until it has.
3. **A test's cheat was sometimes honest.** It replaced an erased patient with an exact copy under another id, and
   expected an audit to refuse the old checkpoint. When the copy's random pseudonym fell in the same place, the old
   checkpoint was the right one: 6 runs in 150. With other labels for the copy, and an assertion that the checkpoints
   differ, 0 in 150.
4. **A certificate named the empty checkpoint.** An emptied site was being sent its records again, and retired its last
   contributed checkpoint although that was older than the patient's load. The empty checkpoint has the same digest in
   every shard, and rightly served on. No prediction owed the patient anything. A lineage now notes which new patients its last
   contribution lacks. A replaying lineage can still name a checkpoint from just before a patient was trained.

Nor did any test run the first command that a reader types: `cargo run --release -- demo` could not choose between
the program and the fuzzer's until 08dd7e6.
