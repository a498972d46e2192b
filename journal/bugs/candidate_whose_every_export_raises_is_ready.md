# A candidate whose every export raised was ready

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** A learner passed its rehearsal, but its export raised on every shard of real size. An unforced switch went through and deleted the old checkpoints. Without a base, every prediction was then refused. Release d5d8d780 did not have this fault.

**Cause.** [Such an error now gives a checkpoint without a model](erasures_stay_open_when_build_or_export_raises.md), so that erasures complete. Readiness counted that checkpoint as a member, and so did a change of layout.

**Fix.** A candidate is not ready while any of its shards has no model, and the status names the error. Another weight or layout of the model in service may lack as great a share as that does.

**Cost.** The site reads each finished checkpoint of a Python candidate once more. A learner that cannot fit one small shard needs `--force` for its switch.

**Test.** `no_candidate_or_layout_whose_export_raises_takes_over`.
