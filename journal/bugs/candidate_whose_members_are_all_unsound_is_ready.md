# A candidate whose members were all unsound was ready

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A Python learner passed its rehearsal, but diverged on every shard of real size. An unforced switch deleted the old checkpoints, and without a base every prediction was refused.

**Cause.** Readiness knew only of an export that the worker had withheld. The site's own checks ran only when a member was to be served.

**Fix.** [Those checks now decide readiness too](erasure_lets_a_failed_layout_or_candidate_take_over.md), and the status gives their reason.

**Cost.** A candidate with even one member that fails them, or that does not fit the budget, needs `--force` for its switch.

**Test.** `test_a_candidate_whose_members_would_be_left_out_is_not_ready`, which was seen to fail first.
