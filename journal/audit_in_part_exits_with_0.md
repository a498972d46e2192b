# An audit that passes only in part exits with 0

**How it showed.** A site had a candidate, and kept a checkpoint that a correction had retired. `tamsin audit` said "Passed in part", and exited with 0.

**The cause.** Retraining does not give the checkpoints of a candidate or of work in progress, so the audit judges them by their labels. The site makes those with its own key.
By reading, one that forges a label can keep an erased patient's checkpoint in the same way, and one that denies being at rest does not have a differing contribution counted against it.

**Why it is open.** An honest site that is busy gives the same report, and `audits::loads_and_erasures_raise_no_false_alarm` demands that it passes. A second try of a reading in which all shards agree
would not stop a site that has a candidate or keeps itself busy. The audit would have to retrain the candidate, and the ledger to commit to every checkpoint.

**Meanwhile.** `tamsin verify --strict` refuses such a report.

**The test.** `audits::no_audit_exits_with_0_while_a_retired_checkpoint_is_kept` is expected to fail.
