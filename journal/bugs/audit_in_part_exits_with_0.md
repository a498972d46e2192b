# An audit that passes only in part exits with 0

**How it showed.** A site had a candidate, and kept a checkpoint that a correction had retired. `tamsin audit` said "Passed in part", and exited with 0.

**The cause.** Retraining does not give the checkpoints of a candidate or of work in progress, so the audit judges them by their labels. The site makes those with its own key.
By reading, one that forges a label can keep an erased patient's checkpoint in the same way, and one that denies being at rest does not have a differing contribution counted against it.

**The fix.** An audit of every shard that skipped a check exits with 3, as when the site is too busy to tell, and its JSON has `"passed": null`. It still signs its report.
`tamsin verify` accepts that report as genuine, and refuses it with `--strict`, as before.

**The test.** `audits::no_audit_exits_with_0_while_a_retired_checkpoint_is_kept`. Two tests demanded 0 of a pass in part, and now demand 3. A busy, honest site must still never fail.

**The cost.** An honest site gets 3 while it is busy or has a candidate, and always if it has more than the 5M or so records of one reading. The audit cannot tell it from one that keeps a checkpoint.
For that it would have to retrain the candidate, and the ledger to commit to every checkpoint.
