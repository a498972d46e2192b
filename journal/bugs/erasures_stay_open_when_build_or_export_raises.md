# Erasures stayed open when a learner's `build` or export raised

**Found by.** An independent reading of [the fix for a fit that raises](erasures_stay_open_when_pipeline_raises_on_few_cases.md).

**How it showed.** `build` divided by a count that an erasure had brought to 0. The step was tried again for ever, and the erasure never completed.

**Cause.** Only the errors of the fit were put down to the records. That fix also believed the first such error, so one that would not have recurred cost a member.

**Fix.** The rule now covers `build`, and the export of any learner. A step that gives no model is taken a second time, after the worker has trained the sample as usual, and the second result counts. A broken installation fails on the sample, and is tried again as before.

**Cost.** A step that gives no model takes twice as long. A fault that spares the sample, and twice raises an error of a kind that records can cause, is still taken for theirs.

**What was left.** An error of a learner's own `train` [was still tried again](erasure_stays_open_while_own_train_raises.md).

**Tests.** `test_an_erasure_completes_although_the_build_or_export_raises_on_what_is_left` and `test_an_error_that_does_not_recur_costs_no_member`.
