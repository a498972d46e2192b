# An erasure stays open if a learner's `restore` raises (open)

**Who found it.** A test of the fixes to drafts and learners, on c5c58c2f.

**How it showed.** Erasures took a shard's septic stays, and never completed. One learner then raised in `restore`. Another raised in its last slice, and needed a scaler from its first.

**The cause.** An error of `restore` is not judged. And the step on made-up rows has the failed slice's number but no state, so it fails too. No fix has been tried.

**The test.** [Its script](../tests/known_bugs/model/erasure_stays_open_when_restore_or_the_control_raises.py) shows the first case, as an expected failure.
